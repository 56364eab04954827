package carpool.metadata.journal;

import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.Set;

/**
 * What a script needs in a retry, so that no stamp of its own run is in its future.
 *
 * @param start the time with which it starts from its first statement
 * @param followsARetriedProgram whether it needs a program that did not run in the first attempt,
 *     and so has read a later time
 */
public record RetriedScript(Instant start, boolean followsARetriedProgram) {

  /** Empty in the run's first attempt. */
  public static Optional<RetriedScript> of(Journal journal, String job) {
    JobRecord script = journal.job(job).orElseThrow();
    Night night = journal.night(script.night()).orElseThrow();
    return script
        .clockFor(night)
        .filter(clock -> !clock.night().equals(script.firstNight()))
        .map(clock -> of(journal, script, night, clock));
  }

  /** When the run's first attempt came to the script. This is also known within that attempt. */
  public static Optional<Instant> beginningOf(Journal journal, String job) {
    JobRecord script = journal.job(job).orElseThrow();
    return journal.night(script.night()).flatMap(script::clockFor).map(RetriedScript::timeOf);
  }

  private static Instant timeOf(Decisions.Clock clock) {
    return Instant.EPOCH.plus(clock.micros(), ChronoUnit.MICROS);
  }

  private static RetriedScript of(
      Journal journal, JobRecord script, Night night, Decisions.Clock clock) {
    String name = script.job().name();
    Set<String> needs = journal.history().needsOf(name);
    Instant began = timeOf(clock);
    Instant stopped =
        journal
            .history()
            .timeAfter(Set.of(name), night.effectiveRunId(), clock.night())
            .filter(began::isBefore)
            .filter(end -> !journal.history().wroteNothingIn(name, clock.night()))
            .orElse(began);
    // Each retry's stamps come after those of the retries before it.
    long laterMillis = (long) script.identity().nights().size() * night.jobs().size();
    return new RetriedScript(
        stopped.plusMillis(laterMillis),
        needs.stream()
            .flatMap(needed -> journal.job(needed).stream())
            .filter(it -> it.job().isProgram() && !it.firstNight().equals(clock.night()))
            .anyMatch(it -> ApplicationSpec.of(it.job()).form() != ApplicationSpec.Form.SQL));
  }
}
