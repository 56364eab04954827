package carpool.metadata.journal;

import static carpool.metadata.jobs.ClockChoice.REAL;
import static carpool.metadata.jobs.ClockChoice.RUN;
import static carpool.metadata.jobs.JobRecord.State.FAILED;
import static carpool.metadata.journal.SimulatedNights.needing;
import static carpool.metadata.journal.SimulatedNights.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.metadata.OneKeeper;
import carpool.metadata.Samples;
import carpool.metadata.jobs.ClockChoice;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.ProgramState.ClockUse;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The program `ingest` wrote and failed in the first attempt, which never came to `mart`. */
class RetryClockTest extends OneKeeper {
  private static final Instant LONG_AGO = Instant.parse("2020-01-04T12:00:00Z");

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
      nights.run("monday").clock(RUN).forgetWrites().submit(ingest, mart);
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
    nights.run("monday").clock(RUN).forgetWrites().submit(ingest, mart);
    record(ingest, ClockUse.at(clockOf(ingest).start().orElseThrow().plus(RetryClock.SPAN), false));
    nights.complete(ingest);
    Instant time = plan(mart);
    nights.complete(mart);

    nights.run("monday").submit(ingest, mart);

    assertThat(plan(mart)).isEqualTo(time);
  }

  @Test
  void aProgramThatHasYetToRunGivesTheRealTimeToAllTheJobsThatNeedsConnect() {
    Job source = Samples.job("source", 10);
    Job sibling = needing(Samples.job("sibling", 10), source);
    Job report = needing(program("report"), source);
    Job apart = Samples.job("apart", 10);
    Job[] jobs = {source, sibling, report, apart};
    failLongAgo(jobs);
    Instant retried = Instant.now().minusSeconds(60);

    nights.run("long ago").submit(jobs);

    assertThat(clockOf(sibling).dateToKeep(clockOf(sibling).decide())).contains(LONG_AGO);
    assertThat(List.of(plan(source), plan(sibling))).allMatch(retried::isBefore);
    assertThat(plan(apart)).isEqualTo(LONG_AGO);
    plan(report);
    assertThat(clockOf(report).isReal()).isTrue();
    assertThat(clockOf(report).dateToKeep()).contains(LONG_AGO);

    Stream.of(jobs).forEach(nights::fail);
    nights.run("long ago").clock(RUN).submit(jobs);
    assertThat(List.of(plan(source), plan(sibling))).containsOnly(LONG_AGO);
    assertThat(clockOf(report).isReal()).isFalse();

    for (ClockChoice choice : Arrays.asList(REAL, null)) {
      Stream.of(jobs).forEach(nights::fail);
      nights.run("long ago").clock(choice).submit(jobs);
      assertThat(clockOf(sibling).dateToKeep(clockOf(sibling).decide())).isEmpty();
      assertThat(clockOf(report).dateToKeep()).isEmpty();
      assertThat(List.of(plan(apart), plan(sibling))).allMatch(retried::isBefore);
    }
  }

  @Test
  void aCompleteQueryKeepsItsTimeSoThatTheProgramsWhichReadItAreKept() {
    Job source = Samples.job("source", 10);
    Job billing = needing(program("billing"), source);
    Job export = needing(program("export"), billing);
    failLongAgo(source, billing, export);
    nights.run("long ago").submit(source, billing, export);
    Instant time = plan(source);
    nights.complete(source);
    nights.writeAndComplete(billing);

    for (int retry = 0; retry < 2; retry++) {
      nights.fail(export);
      nights.run("long ago").submit(source, billing, export);
      assertThat(clockOf(source).dateToKeep(clockOf(source).decide())).isEmpty();
      assertThat(plan(source)).isEqualTo(time);
      pool.journal().cancel(List.of("source", "billing"));
    }
  }

  @Test
  void theRealTimeHoldsInEveryLaterAttemptOnceAProgramHasStampedRowsWithIt() {
    Instant real = Instant.ofEpochSecond(Instant.now().plus(Duration.ofDays(1)).getEpochSecond());
    nights.run("monday").forgetWrites().submit(ingest, mart);
    record(ingest, ClockUse.at(real, true));
    nights.complete(ingest);

    for (int retry = 0; retry < 2; retry++) {
      assertThat(plan(mart)).isEqualTo(real);
      nights.fail(mart);
      assertThatThrownBy(() -> nights.run("monday").clock(RUN).submit(ingest, mart))
          .hasMessageContainingAll("--clock real", "--redo ingest");
      nights.run("monday").submit(ingest, mart);
    }
    nights.fail(mart);
    nights.run("tuesday").submit(ingest, mart);
    assertThat(plan(mart)).isBefore(real);
    assertThat(clockOf(ingest).isReal()).isFalse();
  }

  @Test
  void theRunsTimeMayStillBeChosenIfNoQueryHasReadTheRealOne() {
    Job[] jobs = {program("load"), needing(Samples.job("daily", 10), program("load"))};
    failLongAgo(jobs);
    nights.run("long ago").submit(jobs);
    record(jobs[0], ClockUse.ALLOWED.withRealStart(Instant.now()));
    nights.writeAndComplete(jobs[0]);
    nights.fail(jobs[1]);

    nights.run("long ago").clock(RUN).submit(jobs);

    assertThat(plan(jobs[1])).isEqualTo(LONG_AGO);
  }

  @Test
  void aRepeatedCommandLeavesTheClockOfTheAttemptThatItJoins() {
    nights.run("monday").clock(RUN).forgetWrites().submit(ingest, mart);
    nights.run("monday").submit(ingest, mart);
    assertThat(clockOf(ingest).isReal()).isFalse();

    Job[] jobs = {program("load"), needing(Samples.job("daily", 10), program("load"))};
    nights.run("joined").submit(jobs);
    nights.write(jobs[0]);
    nights.run("joined").submit(jobs);
    Instant stamp = Instant.now().truncatedTo(ChronoUnit.MICROS);
    nights.complete(jobs[0]);
    assertThat(plan(jobs[1])).isAfterOrEqualTo(stamp);
  }

  @Test
  void aProgramThatARetryAddsHasTheRunsTimeToo() {
    Job added = program("added");
    nights.run("monday").clock(RUN).forgetWrites().submit(ingest, added);
    plan(added);

    assertThat(clockOf(added).start()).isPresent();
    assertThat(clockOf(added).isReal()).isFalse();
  }

  private void failLongAgo(Job... jobs) {
    nights.run("long ago").submit(jobs);
    for (Job job : jobs) {
      var clock = Decisions.Clock.at(nights.record(job).night(), LONG_AGO);
      nights.update(job, now -> now.withDecisions(new Decisions(1, "", Map.of(), clock)));
      nights.fail(job);
    }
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
