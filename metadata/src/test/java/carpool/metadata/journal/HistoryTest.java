package carpool.metadata.journal;

import static carpool.metadata.Samples.completed;
import static carpool.metadata.Samples.files;
import static carpool.metadata.Samples.job;
import static carpool.metadata.Samples.night;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.OneKeeper;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobRecord.State;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.Output;
import carpool.metadata.spec.StoredFile;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest extends OneKeeper {
  private final Job job = job("j", 100);
  private final Output output = new Output("f", files("out", 20));

  @Test
  void aNightKeepsItsOutcomesWhenALaterOneReusesTheNames() {
    Journal journal = pool.journal();
    Night first = night("one", job, job("other", 10));
    journal.submit(first);
    journal.takeOver(0).update("j", job, r -> completed(r, output).withSeconds(7));
    journal.submit(night("two", job));

    assertThat(journal.history().nights(10)).extracting(Night::id).containsExactly("two", "one");
    List<JobRecord> past = journal.history().jobsOf(first);
    assertThat(past).extracting(JobRecord::state).containsExactly(State.COMPLETE, State.QUEUED);
    assertThat(past.get(0).seconds()).isEqualTo(7);
    assertThat(past.get(0).output().files().get(0).bytes())
        .isEqualTo(output.files().stream().mapToLong(StoredFile::bytes).sum());
  }

  @Test
  void aNightsCurrentRunsIncludeThoseThatLaterNightsJoinedButNotThoseThatTheyReplaced() {
    Journal journal = pool.journal();
    Night first = night("one", job, job("edited", 10), job("left", 10));
    Night second = night("two", job);
    Night third = night("three", job, job("edited", 20));
    List.of(first, second, third).forEach(journal::submit);

    History history = journal.history();
    assertThat(history.currentRunsOf(first)).map(r -> r.job().name()).containsExactly("j", "left");
    assertThat(history.currentRunsOf(second)).map(r -> r.job().name()).containsExactly("j");
    assertThat(history.currentRunsOf(third))
        .map(r -> r.job().name())
        .containsExactly("j", "edited");
  }

  @Test
  void aJobsLastRunIsFoundBehindNightsThatDidNotRunIt() {
    Journal journal = pool.journal();
    for (String id : List.of("older", "ran")) {
      journal.submit(night(id, job));
      journal.takeOver(0).update("j", job, r -> completed(r, output).withStartedAtMillis(1));
    }
    journal.submit(night("without", job("other", 10)));
    journal.submit(night("queued", job("j", 5)));

    var runs = journal.history().lastRuns(List.of("j", "other"), PastRun::ran);

    assertThat(runs).containsOnlyKeys("j");
    assertThat(runs.get("j").night().id()).isEqualTo("ran");
    assertThat(runs.get("j").job()).isEqualTo(job);
  }

  @Test
  void theOldestNightsAreForgottenUnlessAJobStillBelongsToThem() {
    Journal journal = pool.journal();
    journal.submit(night("needed", job("once", 10)));
    for (int i = 0; i < History.NIGHTS_KEPT + 2; i++) {
      journal.submit(night("n" + i, job));
    }
    assertThat(journal.history().nights(1000))
        .extracting(Night::id)
        .hasSize(History.NIGHTS_KEPT + 1)
        .endsWith("n2", "needed");
    assertThat(journal.night("n1")).isEmpty();
    assertThat(journal.history().keeps(night("n1", job))).isFalse();
    assertThat(journal.history().keeps(night("n2", job))).isTrue();
  }

  @Test
  void aCancelledJobCannotCommitUntilItIsSubmittedAgain() {
    Journal journal = pool.journal();
    journal.submit(night("one", job));
    Attempt attempt = journal.takeOver(0);

    assertThat(journal.cancel(List.of("j", "unknown")))
        .map(job -> job.job().name())
        .containsExactly("j");
    assertThat(journal.job("j").orElseThrow().state()).isEqualTo(JobRecord.State.CANCELLED);
    assertThat(attempt.update("j", job, r -> completed(r, output))).isFalse();
    journal.submit(night("two", job));
    assertThat(attempt.update("j", job, r -> completed(r, output))).isTrue();
    assertThat(journal.cancel(List.of("j"))).isEmpty();
  }

  @Test
  void shippedFilesAreKeptAndMendedWithoutChangingTheJob() {
    Job shipping = job.withFiles(files("scripts", 2));
    pool.journal().submit(night("one", shipping));

    assertThat(pool.holdings().replaceHolders(file -> List.of(1, 2))).isEqualTo(2);
    assertThat(pool.holdings().inventory().files())
        .extracting(StoredFile::holders)
        .containsExactly(List.of(1, 2), List.of(1, 2));
    assertThat(pool.journal().job("j").orElseThrow().job()).isEqualTo(shipping);
  }

  @Test
  void aLogKeepsItsLastLinesAndCanBeFollowed() {
    JobLogs logs = pool.journal().logs();
    logs.append("j", "a line of chatter\n".repeat(JobLogs.CHARS_KEPT / 10));
    long seen = logs.read("j").end();
    logs.append("j", "the last word");

    assertThat(logs.read("j").text().length()).isLessThanOrEqualTo(JobLogs.CHARS_KEPT);
    assertThat(logs.read("j").from(seen)).matches("\\S+ the last word\n");
  }
}
