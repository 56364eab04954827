package carpool.metadata.journal;

import static carpool.metadata.jobs.JobRecord.State.COMPLETE;
import static carpool.metadata.jobs.JobRecord.State.FAILED;
import static carpool.metadata.jobs.JobRecord.State.QUEUED;
import static carpool.metadata.jobs.JobRecord.State.RUNNING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.ScriptProgress;
import carpool.metadata.jobs.Verdict;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which submissions inherit the progress of a script that stopped within its third statement. */
class ScriptRetryTest extends OneKeeper {
  private static final ScriptProgress PROGRESS = new ScriptProgress(2, "two", "three", 1, "", null);

  private final Job daily = script("SELECT 1");
  private SimulatedNights nights;

  @BeforeEach
  void interruptAScript() {
    nights = new SimulatedNights(pool);
    nights.run("monday").submit(daily);
    nights.write(daily);
    nights.update(daily, now -> now.withProgram(now.program().withScript(PROGRESS)));
    nights.failThroughAFault(daily);
  }

  @Test
  void theSameRunIdResumesItEvenIfItWasEdited() {
    assertThat(nights.run("monday").submit(script("SELECT 2"))).containsExactly(QUEUED);
    assertThat(progress()).isEqualTo(PROGRESS);
  }

  @Test
  void aCommandWithoutTheIdIsRefusedAndLeavesItResumable() {
    assertThat(nights.run().submit(daily)).containsExactly(FAILED);
    assertThat(nights.record(daily).error()).contains("--run-id monday it goes on at statement 3");
    assertThat(nights.run("monday").again().submit(daily)).containsExactly(FAILED);

    assertThat(nights.run("monday").submit(daily)).containsExactly(QUEUED);
    assertThat(progress()).isEqualTo(PROGRESS);
  }

  @Test
  void forgettingItsWritesStartsItFromItsFirstStatement() {
    nights.run("monday").forgetWrites().submit(daily);
    assertThat(progress()).isNull();
  }

  @Test
  void theOptionThatAnotherJobAsksForDoesNotRepeatItsStatementsUnannounced() {
    Job billing = SimulatedNights.program("billing");
    nights.run("monday").submit(billing);
    nights.write(billing);
    nights.fail(billing);

    assertThat(nights.run("monday").forgetWrites().submit(daily, billing))
        .containsExactly(FAILED, QUEUED);
    assertThat(nights.record(daily).error()).contains("meant only for billing");
    nights.write(billing);
    nights.fail(billing);

    assertThat(nights.run("monday").submit(daily, billing)).containsExactly(QUEUED, FAILED);
    assertThat(progress()).isEqualTo(PROGRESS);
    nights.fail(daily);

    nights.run("monday").forgetWrites().done("daily:3").submit(daily, billing);
    assertThat(progress().confirmed()).isEqualTo(3);
    for (var expected : List.of(FAILED, QUEUED)) {
      nights.write(billing);
      nights.fail(billing);
      nights.fail(daily);
      assertThat(nights.run("monday").forgetWrites().submit(daily, billing))
          .containsExactly(expected, QUEUED);
    }
    assertThat(progress()).isNull();
  }

  @Test
  void theNextNightStartsAnewAndTheEarlierCanNoLongerResume() {
    nights.run("tuesday").submit(daily);
    assertThat(progress()).isNull();
    nights.write(daily);
    nights.update(daily, now -> now.withProgram(now.program().withScript(PROGRESS)));
    nights.fail(daily);

    assertThatThrownBy(() -> nights.run("monday").submit(daily))
        .hasMessageContaining("wrote and did not complete");
    assertThat(nights.run("tuesday").submit(daily)).containsExactly(QUEUED);
    assertThat(progress()).isEqualTo(PROGRESS);
  }

  @Test
  void aVerdictAppliesOnlyToTheInterruptedStatement() {
    assertThatThrownBy(() -> nights.run("monday").done("daily:2").submit(daily))
        .hasMessageContaining("stopped within statement 2");
    assertThatThrownBy(() -> nights.run("tuesday").done("daily:3").submit(daily))
        .hasMessageContaining("under this --run-id");

    nights.run("monday").done("daily:3").submit(daily);
    assertThat(progress()).isEqualTo(new ScriptProgress(3, "three", "", 0, "", null));
  }

  @Test
  void aRepeatDoesNotApplyToALaterInterruption() {
    nights.run("monday").redo("daily:3").submit(daily);
    nights.write(daily);
    nights.update(daily, now -> now.withProgram(now.program().mapScript(it -> it.plusWrites(1))));
    nights.failThroughAFault(daily);

    assertThatThrownBy(() -> nights.run("monday").redo("daily:3").submit(daily))
        .hasMessageContaining("--redo daily:3.2");
    assertThat(progress().isOutdated(new Verdict(3, false, 2))).isFalse();
  }

  @Test
  void aSchedulerMayRepeatACommandWhoseVerdictHasBeenUsed() {
    var command = nights.run("monday").done("daily:3");
    command.submit(daily);
    nights.write(daily);
    assertThat(command.submit(daily)).containsExactly(RUNNING);
    nights.fail(daily);
    assertThat(command.submit(daily)).containsExactly(QUEUED);
    assertThat(progress().confirmed()).isEqualTo(3);

    nights.update(daily, now -> now.withProgram(now.program().withScript(PROGRESS)));
    nights.fail(daily);
    assertThatThrownBy(() -> command.submit(daily)).hasMessageContaining("--done daily:3.2");

    nights.run("monday").done("daily:3.2").submit(daily);
    nights.complete(daily);
    assertThat(command.submit(daily)).containsExactly(COMPLETE);
  }

  @Test
  void aFailedAgainAndItsRetriesAllHaveTheRunsClock() {
    nights.run("tuesday").submit(daily);
    var clock = new Decisions.Clock(nights.record(daily).night(), 8);
    nights.update(daily, now -> now.withDecisions(new Decisions(1, "", Map.of(), clock)));
    nights.fail(daily);
    nights.run("tuesday").again().submit(daily);
    assertThat(pool.journal().lastNight().flatMap(nights.record(daily)::clockFor)).contains(clock);
    nights.write(daily);
    nights.update(daily, now -> now.withProgram(now.program().withScript(PROGRESS)));

    for (int retry = 0; retry < 2; retry++) {
      nights.fail(daily);
      assertThat(nights.run("tuesday").submit(daily)).containsExactly(QUEUED);
      assertThat(pool.journal().lastNight().flatMap(nights.record(daily)::clockFor))
          .contains(clock);
      assertThat(progress()).isEqualTo(PROGRESS);
    }
  }

  @Test
  void eachTimeThatItStartsOverItsClockIsAfterItsEarlierStamps() {
    nights.run("tuesday").submit(daily);
    Instant stamp = Instant.now().plusSeconds(3600);
    planFor(nights.record(daily).night());
    for (int retry = 0; retry < 2; retry++) {
      nights.write(daily);
      nights.update(daily, now -> now.withState(FAILED).withSeconds(86_400));
      nights.run("tuesday").forgetWrites().submit(daily);

      Instant start = RetryClock.of(pool.journal(), "daily").start().orElseThrow();
      assertThat(start).isAfter(stamp);
      stamp = start;
    }
  }

  @Test
  void ifItHadWrittenNothingItStartsOverAtTheTimeAtWhichItBegan() {
    Job after = SimulatedNights.needing(SimulatedNights.program("after"), daily);
    nights.run("tuesday").submit(daily, after);
    planFor(nights.record(daily).night());
    nights.update(daily, now -> now.withState(FAILED).withSeconds(86_400));
    nights.fail(after);
    nights.run("tuesday").submit(daily, after);

    Instant began = RetryClock.of(pool.journal(), "daily").beginning().orElseThrow();
    assertThat(RetryClock.of(pool.journal(), "daily").start().orElseThrow())
        .isBetween(began, began.plusSeconds(1));
  }

  private void planFor(String firstAttempt) {
    var clock = new Decisions.Clock(firstAttempt, 8);
    nights.update(daily, now -> now.withDecisions(new Decisions(1, "", Map.of(), clock)));
  }

  private ScriptProgress progress() {
    return nights.record(daily).program().script();
  }

  private static Job script(String sql) {
    return new ApplicationSpec(ApplicationSpec.Form.SQL, "daily.sql", List.of(), "", "/", sql)
        .toJob("daily", Map.of());
  }
}
