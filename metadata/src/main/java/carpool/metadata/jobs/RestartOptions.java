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
 * @param realClock whether the user has given {@code --clock real}
 */
public record RestartOptions(
    Set<String> restartable,
    boolean forgetWrites,
    String parameters,
    Map<String, Verdict> verdicts,
    boolean realClock) {
  public static final RestartOptions NONE = new RestartOptions(Set.of(), false);

  public RestartOptions {
    restartable = Set.copyOf(restartable);
    verdicts = Map.copyOf(verdicts);
  }

  public RestartOptions(Set<String> restartable, boolean forgetWrites, String parameters) {
    this(restartable, forgetWrites, parameters, Map.of(), false);
  }

  public RestartOptions(Set<String> restartable, boolean forgetWrites) {
    this(restartable, forgetWrites, "");
  }

  /** Whether the user has given up what the job wrote without completing. */
  public boolean givesUpWritesOf(String job) {
    Verdict verdict = verdicts.get(job);
    return verdict == null ? forgetWrites : verdict.concernsWholeJob() && !verdict.done();
  }
}
