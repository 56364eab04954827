package carpool.metadata.journal;

import static carpool.metadata.jobs.JobRecord.State.FAILED;
import static carpool.metadata.journal.SimulatedNights.needing;
import static carpool.metadata.journal.SimulatedNights.program;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.ProgramState.ClockUse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The program `ingest` wrote and failed in the first attempt, which never came to `mart`. */
class RetryClockTest extends OneKeeper {
  private final Job ingest = program("ingest");
  private final Job mart = needing(Samples.job("mart", 10), ingest);
  private SimulatedNights nights;

  @BeforeEach
  void failOnce() {
    nights = new SimulatedNights(pool);
    nights.run("monday").submit(ingest, mart);
    plan(ingest);
    assertThat(clockOf(ingest).start()).isEmpty();
    nights.write(ingest);
    nights.update(ingest, now -> now.withState(FAILED).withSeconds(3600));
    nights.fail(mart);
  }

  @Test
  void eachRetrysStampsFollowTheLastAndPrecedeTheTimeOfTheJobThatNeedsThem() {
    Instant lastStamp = Instant.now().plusSeconds(3000);
    for (int retry = 0; retry < 3; retry++) {
      nights.run("monday").forgetWrites().submit(ingest, mart);
      plan(ingest);
      Instant start = clockOf(ingest).start().orElseThrow();
      assertThat(start).isAfterOrEqualTo(lastStamp);
      lastStamp = start.plus(RetryClock.SPAN);
      record(ingest, ClockUse.at(lastStamp, false));

      assertThat(plan(mart)).isEqualTo(lastStamp);
      nights.write(ingest);
      nights.fail(ingest);
      nights.fail(mart);
    }
  }

  @Test
  void aJobsTimeStandsOnceTheProgramThatItNeedsIsKept() {
    nights.run("monday").forgetWrites().submit(ingest, mart);
    record(ingest, ClockUse.at(clockOf(ingest).start().orElseThrow().plus(RetryClock.SPAN), false));
    nights.complete(ingest);
    Instant time = plan(mart);
    nights.complete(mart);

    nights.run("monday").submit(ingest, mart);

    assertThat(plan(mart)).isEqualTo(time);
  }

  @Test
  void aJobFollowsAProgramToTheRealClockOnlyOnRequestAndThenStaysThere() {
    Instant real = Instant.ofEpochSecond(Instant.now().plus(Duration.ofDays(1)).getEpochSecond());
    nights.run("monday").forgetWrites().submit(ingest, mart);
    record(ingest, ClockUse.at(real, true));
    nights.complete(ingest);
    assertThat(plan(mart)).isBefore(real);
    assertThat(clockOf(mart).realReader()).contains(new RetryClock.RealReader("ingest", real));
    nights.fail(mart);

    for (var retry : List.of(nights.run("monday").realClock(), nights.run("monday"))) {
      retry.submit(ingest, mart);
      assertThat(plan(mart)).isEqualTo(real);
      nights.fail(mart);
    }
    nights.run("tuesday").submit(ingest, mart);
    assertThat(clockOf(mart).realReader()).isEmpty();
    assertThat(clockOf(ingest).mayReadRealClock()).isFalse();
  }

  @Test
  void aProgramThatARetryAddsHasTheRunsTimeToo() {
    Job added = program("added");
    nights.run("monday").forgetWrites().submit(ingest, added);
    plan(added);

    assertThat(clockOf(added).start()).isPresent();
  }

  private RetryClock clockOf(Job job) {
    return RetryClock.of(pool.journal(), job.name());
  }

  private Instant plan(Job job) {
    Decisions.Clock clock = clockOf(job).decide();
    nights.update(job, now -> now.withDecisions(new Decisions(1, "", Map.of(), clock)));
    return clock.time();
  }

  private void record(Job program, ClockUse use) {
    nights.update(program, now -> now.withProgram(now.program().withClock(use)));
  }
}
