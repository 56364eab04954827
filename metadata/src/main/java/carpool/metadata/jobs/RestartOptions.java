package carpool.metadata.jobs;

import java.util.Map;
import java.util.Set;

/**
 * What a submission says about programs that have run before.
 *
 * @param restartable the jobs that may be started again, by the pool or by this submission
 * @param forgetWrites whether to redo the jobs that were refused, without naming them
 * @param parameters a digest of the night's name and its parameters, or empty without a night file
 * @param verdicts by job
 * @param clock null unless the user has chosen one
 */
public record RestartOptions(
    Set<String> restartable,
    boolean forgetWrites,
    String parameters,
    Map<String, Verdict> verdicts,
    ClockChoice clock) {
  public static final RestartOptions NONE = new RestartOptions(Set.of(), false);

  public RestartOptions {
    restartable = Set.copyOf(restartable);
    verdicts = Map.copyOf(verdicts);
  }

  public RestartOptions(Set<String> restartable, boolean forgetWrites, String parameters) {
    this(restartable, forgetWrites, parameters, Map.of(), null);
  }

  public RestartOptions(Set<String> restartable, boolean forgetWrites) {
    this(restartable, forgetWrites, "");
  }

  public RestartOptions withClock(ClockChoice choice) {
    return new RestartOptions(restartable, forgetWrites, parameters, verdicts, choice);
  }

  /** Whether the user has given up what the job wrote without completing. */
  public boolean givesUpWritesOf(String job) {
    Verdict verdict = verdicts.get(job);
    return verdict == null ? forgetWrites : verdict.concernsWholeJob() && !verdict.done();
  }
}
