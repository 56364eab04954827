package carpool.metadata.journal;

import static carpool.metadata.jobs.JobRecord.State.CANCELLED;
import static carpool.metadata.jobs.JobRecord.State.COMPLETE;
import static carpool.metadata.jobs.JobRecord.State.QUEUED;
import static carpool.metadata.journal.SimulatedNights.program;
import static carpool.metadata.journal.SimulatedNights.sqlTask;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.RestartOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The names of programs that come from spark-submit, and the end of those whose client dies. */
class SparkSubmissionsTest extends OneKeeper {
  private SimulatedNights nights;
  private long nowMillis;

  @BeforeEach
  void takeOver() {
    nights = new SimulatedNights(pool);
  }

  @Test
  void theSameCommandRunsBesideItselfAndAgainAfterwards() throws InterruptedException {
    Job first = submit("ann", null, "monday");
    assertThat(submit("ann", null, "monday").name()).isEqualTo("main@2");

    nights.write(first);
    nights.fail(first);

    assertThat(submit("bo", null, "monday").name()).isEqualTo("main@3");
    assertThat(submit("ann", null, "monday").name()).isEqualTo("main@1");
    assertThat(nights.record(first).state()).isEqualTo(QUEUED);
  }

  @Test
  void aRetryFindsItsRunAndOtherArgumentsUnderThatIdAreOtherWork() throws InterruptedException {
    nights.writeAndComplete(submit("ann", "night-1", "east"));
    nights.writeAndComplete(submit("ann", "night-1", "west"));
    nights.writeAndComplete(submit("ann", "night-2", "west"));

    Job retry = submit("ann", "night-1", "west");

    assertThat(retry.name()).isEqualTo("main@2");
    assertThat(nights.record(retry).state()).isEqualTo(COMPLETE);
  }

  @Test
  void aRetryWhoseNameHasBeenUsedAgainDoesNotRepeatItsWrites() throws InterruptedException {
    for (int day = 0; day <= ProgramNames.MAX_KEPT_FOR_RETRIES; day++) {
      nights.writeAndComplete(submit("ann", "night-" + day, "day " + day));
    }
    assertThat(pool.journal().jobs()).hasSize(ProgramNames.MAX_KEPT_FOR_RETRIES);

    List<JobRecord> before = pool.journal().jobs();
    assertThatThrownBy(() -> submit("ann", "night-0", "day 0")).isInstanceOf(AlreadyComplete.class);
    assertThat(pool.journal().jobs()).isEqualTo(before);
  }

  @Test
  void aRetryIsNotTakenForAnotherTaskOfItsRunThatHasLostItsName() throws InterruptedException {
    nights.complete(sparkSql("night-1", "check"));
    Job load = sparkSql("night-1", "load");
    nights.writeAndComplete(load);
    for (int i = 1; i < ProgramNames.MAX_KEPT_FOR_RETRIES; i++) {
      nights.complete(sparkSql("report-" + i, "report"));
    }

    assertThat(sparkSql("night-1", "load")).isEqualTo(load);
    assertThat(nights.record(load).state()).isEqualTo(COMPLETE);

    // It only prints, so it runs again, but leaves the run that has its earlier name alone.
    JobRecord later = pool.journal().job("sql@1").orElseThrow();
    assertThat(nights.record(sparkSql("night-1", "check")).state()).isEqualTo(QUEUED);
    assertThat(pool.journal().job("sql@1")).contains(later);
  }

  @Test
  void aSharedJobIsCancelledWhenTheLastOfItsClientsLeaves() throws InterruptedException {
    for (int leaver = 0; leaver < 2; leaver++) {
      Job job = submit("ann", "night-" + leaver, "shared");
      Night first = pool.journal().lastNight().orElseThrow();
      submit("ann", "night-" + leaver, "shared");
      List<Night> both = List.of(first, pool.journal().lastNight().orElseThrow());
      Night staying = both.get(1 - leaver);
      try (var claim = pool.journal().claim(staying.id())) {
        pool.journal().abandon(both.get(leaver));
        var abandoned = new AbandonedNights(pool.journal());
        for (long millis = 0; millis <= 2 * AbandonedNights.GRACE_MILLIS; millis += 5000) {
          abandoned.look(pool.journal().jobs(), millis);
        }
        assertThat(nights.record(job).state()).isEqualTo(QUEUED);

        pool.journal().abandon(staying);
        assertThat(nights.record(job).state()).isEqualTo(CANCELLED);
      }
    }
  }

  @Test
  void aRetryThatLeavesDoesNotCancelAJobThatNeedsNoClient() throws InterruptedException {
    Job job = program("main@1", "detached");
    nights.run("night-1").detached(true).submit(job);
    submit("ann", "night-1", "detached");
    pool.journal().abandon(pool.journal().lastNight().orElseThrow());
    assertThat(nights.record(job).state()).isEqualTo(QUEUED);

    nights.fail(job);
    submit("ann", "night-1", "detached");
    pool.journal().abandon(pool.journal().lastNight().orElseThrow());
    assertThat(nights.record(job).state()).isEqualTo(CANCELLED);
  }

  @Test
  void theNextNightTakesTheLastNightsName() throws InterruptedException {
    nights.writeAndComplete(submit("ann", "night-1", "monday"));
    nowMillis += Duration.ofDays(1).toMillis();
    assertThat(submit("ann", "night-2", "tuesday").name()).isEqualTo("main@1");
  }

  @Test
  void onlyANightWhoseClientStaysAwayIsCancelled() throws InterruptedException {
    Job watched = submit("ann", null, "watched");
    Job orphan = submit("ann", null, "orphan");
    pool.journal().claim(nights.record(watched).night());
    nights.run().submit(program("plain"));
    var abandoned = new AbandonedNights(pool.journal());

    abandoned.look(pool.journal().jobs(), 0);
    long afterAnOutage = 10 * AbandonedNights.GRACE_MILLIS;
    for (long millis = 0; millis < AbandonedNights.GRACE_MILLIS; millis += 5000) {
      abandoned.look(pool.journal().jobs(), afterAnOutage + millis);
    }
    assertThat(nights.record(orphan).state()).isEqualTo(QUEUED);
    abandoned.look(pool.journal().jobs(), afterAnOutage + AbandonedNights.GRACE_MILLIS);

    assertThat(pool.journal().jobs().stream().map(it -> it.state()))
        .containsExactly(QUEUED, CANCELLED, QUEUED);
  }

  private Job sparkSql(String runId, String name) throws InterruptedException {
    return nights.sparkSubmit(sqlTask(name), runId, false, ++nowMillis);
  }

  private Job submit(String user, String runId, String argument) throws InterruptedException {
    var names = pool.journal().programNames();
    Job job;
    try (var reserved =
        names.reserve(program("main", argument), user, runId, RestartOptions.NONE, ++nowMillis)) {
      job = program(reserved.name(), argument);
      String id = UUID.randomUUID().toString();
      String effective = runId == null ? id : runId;
      pool.journal()
          .submit(
              new Night(
                  id,
                  List.of(job),
                  0,
                  true,
                  false,
                  nowMillis,
                  "",
                  0,
                  Map.of(),
                  false,
                  effective,
                  user,
                  true,
                  null));
    }
    // Claims are given up in the background.
    while (!pool.journal().claimedNames().isEmpty()) {
      Thread.sleep(10);
    }
    return job;
  }
}
