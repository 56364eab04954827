package carpool.pool.jobs;

import java.util.Set;

/**
 * What a submission says about programs that have written.
 *
 * @param restartable the jobs that may be started again after a write, by the pool or by this
 *     submission
 * @param forgetWrites whether the user has dealt with what earlier runs of these jobs wrote, so
 *     that they start as if they were new
 */
public record RestartOptions(Set<String> restartable, boolean forgetWrites) {
  public static final RestartOptions NONE = new RestartOptions(Set.of(), false);

  public RestartOptions {
    restartable = Set.copyOf(restartable);
  }
}
