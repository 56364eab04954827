package carpool.pool.jobs;

import java.util.Set;

/**
 * What a submission says about programs that have run before.
 *
 * @param restartable the jobs that may be started again, by the pool or by this submission
 * @param forgetWrites whether the user has dealt with what earlier runs of these jobs wrote, so
 *     that they start as if they were new
 * @param parameters a digest of the night's name and its parameters, or empty without a night file
 */
public record RestartOptions(Set<String> restartable, boolean forgetWrites, String parameters) {
  public static final RestartOptions NONE = new RestartOptions(Set.of(), false);

  public RestartOptions {
    restartable = Set.copyOf(restartable);
  }

  public RestartOptions(Set<String> restartable, boolean forgetWrites) {
    this(restartable, forgetWrites, "");
  }
}
