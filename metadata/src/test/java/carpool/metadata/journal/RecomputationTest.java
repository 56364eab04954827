package carpool.metadata.journal;

import static carpool.metadata.Samples.completed;
import static carpool.metadata.Samples.files;
import static carpool.metadata.Samples.night;
import static carpool.metadata.jobs.JobRecord.State.COMPLETE;
import static carpool.metadata.jobs.JobRecord.State.FAILED;
import static carpool.metadata.jobs.JobRecord.State.QUEUED;
import static carpool.metadata.jobs.JobRecord.State.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobAssignment;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Output;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a complete job whose output is being made again. */
class RecomputationTest extends OneKeeper {
  private final Job job = Samples.job("j", 10);
  private final Output output = new Output("f", files("out", 3));
  private final Output other = new Output("f", files("other", 3));
  private final Decisions decisions = new Decisions(8, "", Map.of());
  private Attempt attempt;

  @BeforeEach
  void completeTheJobAndRunItAgain() {
    pool.journal().submit(night("one", job));
    attempt = pool.journal().takeOver(0);
    attempt.update("j", job, it -> completed(it, output).withDecisions(decisions).withSeconds(5));
    pool.journal().recompute(record());
    assertThat(record().runState()).isEqualTo(QUEUED);
    assertStillComplete(output);

    pool.journal().post(Map.of(record(), new JobAssignment(0, 1, 0, List.of())));
    attempt.update("j", job, it -> it.withState(RUNNING).withDecisions(null));
    assertThat(record().runState()).isEqualTo(RUNNING);
    assertThat(pool.holdings().inventory().unfinishedJobs()).containsOnly("j");
    assertStillComplete(output);
  }

  @Test
  void theSameBytesOnOtherNodesTakeTheOldFilesPlace() {
    Output moved =
        output.withFiles(output.files().stream().map(it -> it.withHolders(List.of(4, 5))).toList());
    attempt.update("j", job, it -> completed(it, moved).withSeconds(500));

    assertThat(record().runState()).isEqualTo(COMPLETE);
    assertStillComplete(moved);
  }

  @Test
  void otherBytesAreDiscarded() {
    attempt.update("j", job, it -> completed(it, other));

    assertThat(record().recomputation()).isEqualTo(Recomputation.DIFFERED);
    assertStillComplete(output);
  }

  @Test
  void aFailureLeavesTheJobComplete() {
    attempt.update("j", job, it -> it.withState(FAILED).withError("no room"));

    assertThat(record().notes()).singleElement().asString().contains("no room");
    assertThat(record().runState()).isEqualTo(COMPLETE);
    assertStillComplete(output);
  }

  @Test
  void aCancelLeavesTheJobCompleteAndTheRunCannotCommit() {
    assertThat(pool.journal().cancel(List.of("j"))).map(JobRecord::state).containsExactly(COMPLETE);

    assertThat(attempt.update("j", job, it -> completed(it, other))).isFalse();
    assertThat(pool.holdings().inventory().unfinishedJobs()).isEmpty();
    assertStillComplete(output);
  }

  @Test
  void aLaterNightGetsAnOutputOfItsOwn() {
    pool.journal().submit(night("two", job));
    attempt.update("j", job, it -> completed(it, other));

    assertThat(record().completeOutput()).isEqualTo(other);
  }

  private void assertStillComplete(Output expected) {
    JobRecord record = record();
    assertThat(record.completeOutput()).isEqualTo(expected);
    assertThat(record.decisions()).isEqualTo(decisions);
    assertThat(record.seconds()).isEqualTo(5);
    assertThat(record.error()).isNull();
  }

  private JobRecord record() {
    return pool.journal().job("j").orElseThrow();
  }
}
