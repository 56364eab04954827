package carpool.metadata.journal;

import static carpool.metadata.jobs.JobRecord.State.COMPLETE;
import static carpool.metadata.jobs.JobRecord.State.FAILED;
import static carpool.metadata.jobs.JobRecord.State.QUEUED;
import static carpool.metadata.jobs.JobRecord.State.RUNNING;
import static carpool.metadata.journal.SimulatedNights.edited;
import static carpool.metadata.journal.SimulatedNights.needing;
import static carpool.metadata.journal.SimulatedNights.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.Verdict;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code --redo} and {@code --done} for whole programs. {@link ScriptRetryTest} has statements. */
class VerdictsTest extends OneKeeper {
  private final Job billing = program("billing");
  private final Job mailing = program("mailing");
  private SimulatedNights nights;

  @BeforeEach
  void startDriver() {
    nights = new SimulatedNights(pool);
  }

  @Test
  void aRedoStartsOnlyTheJobThatItNamesAndCountsOnce() {
    nights.run("monday").submit(billing, mailing);
    List.of(billing, mailing).forEach(this::writeAndFail);
    var redo = nights.run("monday").redo("billing");

    assertThat(redo.submit(billing, mailing)).containsExactly(QUEUED, FAILED);
    assertThat(nights.record(mailing).error()).contains("--redo mailing.");
    writeAndFail(billing);
    assertThat(redo.submit(billing, mailing)).containsOnly(FAILED);
    assertThat(nights.record(billing).error()).contains("--redo billing:all.2");

    var second = nights.run("monday").redo("billing:all.2");
    assertThat(second.submit(billing)).containsExactly(QUEUED);
    nights.writeAndComplete(billing);
    assertThat(second.submit(billing)).containsExactly(COMPLETE);
  }

  @Test
  void aRedoIsAlsoUsedUpWithoutAnIdAndAfterALaterRun() {
    for (String id : new String[] {null, "monday"}) {
      Job job = program("job_" + id);
      var redo = nights.run(id).redo(job.name());
      redo.submit(job);
      writeAndFail(job);
      assertThat(redo.submit(job)).containsExactly(FAILED);
    }
    Job job = program("job_monday");
    nights.run("tuesday").submit(job);
    nights.writeAndComplete(job);

    assertThatThrownBy(() -> nights.run("monday").redo("job_monday").submit(job))
        .hasMessageContaining("--redo job_monday:all.2");
  }

  @Test
  void neitherRestartsARunningProgramNorAnswersItsLaterFailure() {
    nights.run("monday").submit(billing);
    nights.write(billing);
    var redo = nights.run("monday").redo("billing");

    assertThatThrownBy(() -> redo.submit(edited(billing))).hasMessageContaining("would stop");
    assertThat(nights.run("monday").done("billing").submit(billing)).containsExactly(RUNNING);
    assertThat(redo.submit(billing)).containsExactly(RUNNING);
    nights.fail(billing);
    assertThat(redo.submit(billing)).containsExactly(FAILED);
    assertThatThrownBy(() -> nights.run("monday").done("billing").submit(billing))
        .hasMessageContaining("did not complete");
  }

  @Test
  void aCompleteProgramIsRedoneOnlyWithThoseThatNeedIt() {
    Job after = needing(mailing, billing);
    nights.run("monday").submit(billing, after);
    List.of(billing, after).forEach(nights::writeAndComplete);

    assertThatThrownBy(() -> nights.run("monday").redo("billing").submit(billing, after))
        .hasMessageContainingAll("may undo the writes of mailing", "--redo mailing");
    var both = nights.run("monday").redo("billing", "mailing");
    assertThat(both.submit(billing, after)).containsOnly(QUEUED);
    List.of(billing, after).forEach(nights::writeAndComplete);
    assertThat(both.submit(billing, after)).containsOnly(COMPLETE);
  }

  @Test
  void aCompleteProgramIsNotRedoneUnderARunningQuery() {
    Job query = needing(Samples.job("query", 10), billing);
    nights.run("monday").submit(billing, query);
    nights.writeAndComplete(billing);
    nights.start(query);

    assertThatThrownBy(() -> nights.run("monday").redo("billing").submit(billing, query))
        .hasMessageContaining("query, which needs it, is unfinished");
  }

  @Test
  void oneRefusalNamesEveryChangedProgram() {
    nights.run("monday").submit(billing, mailing);
    List.of(billing, mailing).forEach(nights::writeAndComplete);

    assertThatThrownBy(() -> nights.run("monday").submit(edited(billing), edited(mailing)))
        .hasMessageContainingAll("--redo billing", "--redo mailing");
    var answered = nights.run("monday").redo("billing").done("mailing");
    assertThat(answered.submit(edited(billing), edited(mailing))).containsExactly(QUEUED, COMPLETE);
  }

  @Test
  void anOptionIsReadAsItIsPrinted() {
    for (String value : List.of("a.2", "a:7", "a:7.2", "a=b:all.3")) {
      var parsed = Verdict.parse(value, false);
      assertThat(parsed.getValue().asOption(parsed.getKey())).isEqualTo("--redo " + value);
    }
    for (String value : List.of("", ":7", "a:", "a:0", "a:x", "a:7.0", "a:99999999999")) {
      assertThatThrownBy(() -> Verdict.parse(value, true)).hasMessageContaining("billing:7");
    }
  }

  private void writeAndFail(Job job) {
    nights.write(job);
    nights.fail(job);
  }
}
