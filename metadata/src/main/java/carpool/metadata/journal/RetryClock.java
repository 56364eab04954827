package carpool.metadata.journal;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.ClockChoice;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ProgramState.ClockUse;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Gives a job of a retry its time, on the clock that {@link ConnectedClocks} has chosen. That is
 * the real time, or the time that the first attempt gave the job, or would have. The latter moves
 * on only by the few milliseconds that put it after the job's own earlier stamps, and after those
 * of the jobs that it needs. See journal/retry-clock.md.
 */
public final class RetryClock {
  /** A script or a program of a retry has this much time, and takes a microsecond at each step. */
  public static final Duration SPAN = Duration.ofMillis(10);

  private final Journal journal;
  private final JobRecord record;
  private final Night night;

  public RetryClock(Journal journal, Night night, JobRecord record) {
    this.journal = journal;
    this.record = record;
    this.night = night;
  }

  public static RetryClock of(Journal journal, String job) {
    JobRecord record = journal.job(job).orElseThrow();
    return new RetryClock(journal, journal.night(record.night()).orElseThrow(), record);
  }

  /** The time to plan the job with, once the jobs that it needs are complete. */
  public Decisions.Clock decide() {
    String firstAttempt = record.identity().firstAttemptOf(night);
    Decisions.Clock clock =
        record
            .clockFor(night)
            .orElseGet(() -> Decisions.Clock.at(firstAttempt, timeOfUnreached(firstAttempt)));
    // A program reads the real clock by itself, so its decisions keep the first attempt's time.
    boolean mayBeReal = !record.job().isProgram() && choice() != ClockChoice.RUN;
    if (mayBeReal && record.program().readsRealClock() && !clock.hasRealTime()) {
      clock = clock.withRealTime(Instant.now());
    }
    for (ClockUse use : usesOfNeeds()) {
      if (clock.time().isBefore(use.time()) && !use.real()) {
        clock = new Decisions.Clock(firstAttempt, use.micros(), clock.runMicros());
      } else if (clock.time().isBefore(use.time()) && mayBeReal) {
        // The driver's clock may be behind that of the program's node.
        clock = clock.withRealTime(Collections.max(List.of(Instant.now(), use.time())));
      }
    }
    return clock;
  }

  /**
   * The first attempt's time, if {@link #decide} has just given the job the real one unasked. The
   * job may then not compute with the clock on another date.
   */
  public Optional<Instant> dateToKeep(Decisions.Clock decided) {
    boolean isNew = decided.hasRealTime() && !record.clockFor(night).equals(Optional.of(decided));
    return Optional.of(decided.withRunsTime().time()).filter(any -> isNew && isUnaskedRetry());
  }

  /** The same for a program or a script that {@link #isReal has the real time}. */
  public Optional<Instant> dateToKeep() {
    return beginning().filter(any -> isUnaskedRetry());
  }

  private boolean isUnaskedRetry() {
    return choice() == null && !isFirstAttempt();
  }

  /** A job that a retry has only joined is still in its first attempt. */
  private boolean isFirstAttempt() {
    return List.of(night.id(), record.firstNight())
        .contains(record.identity().firstAttemptOf(night));
  }

  private ClockChoice choice() {
    return record.identity().clock();
  }

  private Instant timeOfUnreached(String firstAttempt) {
    return isFirstAttempt()
        ? Instant.now()
        : journal
            .history()
            .timeOfUnreached(record.job().name(), night.runId(), firstAttempt)
            .orElseGet(Instant::now);
  }

  /** The time with which the job was planned. */
  public Optional<Instant> beginning() {
    return record.clockFor(night).map(Decisions.Clock::time);
  }

  /**
   * The run's time at which a script or a program starts from its beginning in a retry. It is after
   * the end of a first attempt that wrote, and after the span of each retry since.
   */
  public Optional<Instant> start() {
    return record
        .clockFor(night)
        .filter(clock -> !clock.night().equals(record.firstNight()))
        .map(
            clock ->
                journal
                    .history()
                    .timeAfter(Set.of(record.job().name()), night.effectiveRunId(), clock.night())
                    .filter(clock.time()::isBefore)
                    .filter(
                        end ->
                            !journal.history().wroteNothingIn(record.job().name(), clock.night()))
                    .orElse(clock.time())
                    .plus(SPAN.multipliedBy(record.identity().nights().size() - 1)));
  }

  /**
   * Whether a program or a script repeats a run with the real time. If not, it is in its first
   * attempt, or has the time of {@link #start}.
   */
  public boolean isReal() {
    return record.identity().nights().size() > 1
        && choice() != ClockChoice.RUN
        && (ApplicationSpec.isOwnCode(record.job())
            || record.program().readsRealClock()
            || usesOfNeeds().stream().anyMatch(ClockUse::real));
  }

  /** However indirectly. */
  private List<ClockUse> usesOfNeeds() {
    if (record.job().needs().isEmpty()) {
      return List.of();
    }
    return journal.history().needsOf(record.job().name()).stream()
        .flatMap(needed -> journal.job(needed).stream())
        .flatMap(it -> Stream.ofNullable(it.program().clock()))
        .toList();
  }
}
