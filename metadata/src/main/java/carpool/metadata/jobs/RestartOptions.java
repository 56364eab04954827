package carpool.metadata.jobs;

import java.util.Map;
import java.util.Set;

/**
 * What a submission says about programs that have run before.
 *
 * @param restartable the jobs that may be started again, by the pool or by this submission
 * @param forgetWrites whether the user has dealt with what earlier runs of these jobs wrote, so
 *     that they start as if they were new
 * @param parameters a digest of the night's name and its parameters, or empty without a night file
 * @param keep the programs whose complete runs stand, whatever has become of their inputs
 * @param interrupted what to do with the interrupted statement of each of these scripts
 * @param realClock whether the user has given {@code --clock real}
 */
public record RestartOptions(
    Set<String> restartable,
    boolean forgetWrites,
    String parameters,
    Set<String> keep,
    Map<String, ScriptProgress.Verdict> interrupted,
    boolean realClock) {
  public static final RestartOptions NONE = new RestartOptions(Set.of(), false);

  public RestartOptions {
    restartable = Set.copyOf(restartable);
    keep = Set.copyOf(keep);
    interrupted = Map.copyOf(interrupted);
  }

  public RestartOptions(Set<String> restartable, boolean forgetWrites, String parameters) {
    this(restartable, forgetWrites, parameters, Set.of(), Map.of(), false);
  }

  public RestartOptions(Set<String> restartable, boolean forgetWrites) {
    this(restartable, forgetWrites, "");
  }

  public RestartOptions withKeep(Set<String> programs) {
    return new RestartOptions(
        restartable, forgetWrites, parameters, programs, interrupted, realClock);
  }

  public RestartOptions withInterrupted(Map<String, ScriptProgress.Verdict> verdicts) {
    return new RestartOptions(restartable, forgetWrites, parameters, keep, verdicts, realClock);
  }

  public RestartOptions withRealClock(boolean isReal) {
    return new RestartOptions(restartable, forgetWrites, parameters, keep, interrupted, isReal);
  }
}
