package carpool.metadata.journal;

import static carpool.metadata.jobs.JobRecord.State.COMPLETE;
import static carpool.metadata.jobs.JobRecord.State.FAILED;
import static carpool.metadata.jobs.JobRecord.State.QUEUED;
import static carpool.metadata.journal.SimulatedNights.needing;
import static carpool.metadata.journal.SimulatedNights.program;
import static carpool.metadata.journal.SimulatedNights.sqlTask;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.ScriptProgress;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A program that a backup lists as incomplete may have completed after that was made. */
class AcceptedBackupTest extends OneKeeper {
  private final Job billing = program("billing");
  private SimulatedNights nights;

  @BeforeEach
  void startDriver() {
    nights = new SimulatedNights(pool);
  }

  @Test
  void aQueuedProgramRunsOnlyOnRequest() {
    nights.run("monday").submit(billing);
    assertIsRedoneOnlyOnRequest(billing);
  }

  @Test
  void soDoesOneThatHadFailedBeforeItWrote() {
    nights.run("monday").submit(billing);
    nights.fail(billing);
    assertIsRedoneOnlyOnRequest(billing);
  }

  @Test
  void aScriptIsNotResumed() {
    Job script = sqlTask("daily");
    nights.run("monday").submit(script);
    nights.write(script);
    var progress = new ScriptProgress(2, "two", "three", 0, "", null);
    nights.update(script, now -> now.withProgram(now.program().withScript(progress)));
    assertIsRedoneOnlyOnRequest(script);
  }

  @Test
  void theNightGoesOnAfterAProgramThatItsUserFindsComplete() {
    Job report = needing(Samples.job("report", 10), billing);
    nights.run("monday").submit(billing, report);
    nights.acceptCatalog();

    assertThat(nights.run("monday").done("billing").submit(billing, report))
        .containsExactly(COMPLETE, QUEUED);
    nights.complete(report);
    assertThat(nights.run("monday").submit(billing)).containsExactly(COMPLETE);
    assertThat(nights.run("tuesday").submit(billing, report)).containsOnly(QUEUED);
  }

  private void assertIsRedoneOnlyOnRequest(Job job) {
    nights.acceptCatalog();

    assertThat(nights.run("monday").submit(job)).containsExactly(FAILED);
    assertThat(nights.run("monday").restartable(job.name()).submit(job)).containsExactly(FAILED);
    assertThat(nights.record(job).error())
        .contains("backup", "--done " + job.name(), "--redo " + job.name());

    assertThat(nights.run("monday").redo(job.name()).submit(job)).containsExactly(QUEUED);
    assertThat(nights.record(job).program().writes().isEmpty()).isTrue();
    assertThat(nights.record(job).program().script()).isNull();
  }
}
