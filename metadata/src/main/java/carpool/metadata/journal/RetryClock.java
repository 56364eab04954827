package carpool.metadata.journal;

import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.ProgramState.ClockUse;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The one clock of a run, for SQL, scripts and programs alike. In a retry, a job has the time that
 * the first attempt gave it, or would have. That time moves on only by the few milliseconds that
 * put it after the job's own earlier stamps, and after those of the jobs that it needs. See
 * journal/retry-clock.md.
 */
public final class RetryClock {
  /** A script or a program of a retry has this much time, and takes a microsecond at each step. */
  public static final Duration SPAN = Duration.ofMillis(10);

  /** A needed program that ran in a retry, and has read the real clock from that time on. */
  public record RealReader(String program, Instant since) {}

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
    Instant time = beginning().orElseGet(() -> timeOfUnreached(firstAttempt));
    for (JobRecord needed : needsThatRanInARetry()) {
      ClockUse use = needed.program().clock();
      if (time.isBefore(use.time()) && (!use.real() || mayReadRealClock())) {
        // The driver's clock may be behind that of the program's node.
        time = use.real() && Instant.now().isAfter(use.time()) ? Instant.now() : use.time();
      }
    }
    return new Decisions.Clock(firstAttempt, ChronoUnit.MICROS.between(Instant.EPOCH, time));
  }

  private Instant timeOfUnreached(String firstAttempt) {
    return firstAttempt.equals(night.id())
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
   * The time at which a script or a program starts from its beginning, if that is in a retry. It is
   * after the end of a first attempt that wrote, and after the span of each retry since.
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

  /** Whether the user has given {@code --clock real}, or an earlier retry has read that clock. */
  public boolean mayReadRealClock() {
    return record.program().readsRealClock();
  }

  /** The last of them to start. A job whose time is before that may miss the program's stamps. */
  public Optional<RealReader> realReader() {
    return needsThatRanInARetry().stream()
        .filter(it -> it.program().readsRealClock() && it.program().clock().micros() > 0)
        .map(it -> new RealReader(it.job().name(), it.program().clock().time()))
        .max(Comparator.comparing(RealReader::since));
  }

  /** However indirectly. */
  private List<JobRecord> needsThatRanInARetry() {
    if (record.job().needs().isEmpty()) {
      return List.of();
    }
    return journal.history().needsOf(record.job().name()).stream()
        .flatMap(needed -> journal.job(needed).stream())
        .filter(it -> it.program().clock() != null)
        .toList();
  }
}
