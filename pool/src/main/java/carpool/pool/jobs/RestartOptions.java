package carpool.pool.jobs;

import java.util.Map;
import java.util.Set;

/**
 * What a submission says about programs that have run before.
 *
 * @param restartable the jobs that may be started again, by the pool or by this submission
 * @param forgetWrites whether the user has dealt with what earlier runs of these jobs wrote, so
 *     that they start as if they were new
 * @param parameters a digest of the night's name and its parameters, or empty without a night file
 * @param listings of the paths that those programs have read, as they are now: see {@link
 *     OutsideInputs}
 * @param keep the programs whose complete runs stand, whatever has become of their inputs
 */
public record RestartOptions(
    Set<String> restartable,
    boolean forgetWrites,
    String parameters,
    Map<String, String> listings,
    Set<String> keep) {
  public static final RestartOptions NONE = new RestartOptions(Set.of(), false);

  public RestartOptions {
    restartable = Set.copyOf(restartable);
    listings = Map.copyOf(listings);
    keep = Set.copyOf(keep);
  }

  public RestartOptions(Set<String> restartable, boolean forgetWrites, String parameters) {
    this(restartable, forgetWrites, parameters, Map.of(), Set.of());
  }

  public RestartOptions(Set<String> restartable, boolean forgetWrites) {
    this(restartable, forgetWrites, "");
  }

  public RestartOptions withListings(Map<String, String> now) {
    return new RestartOptions(restartable, forgetWrites, parameters, now, keep);
  }

  public RestartOptions withKeep(Set<String> programs) {
    return new RestartOptions(restartable, forgetWrites, parameters, listings, programs);
  }
}
