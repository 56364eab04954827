package carpool.cli.chaos;

import carpool.pool.UserError;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * What all parts of a run share.
 *
 * @param carpool the command line, before its arguments
 */
record Rig(
    Testbed testbed, Observer observer, Weather weather, History history, List<String> carpool) {
  static Rig on(Testbed testbed, History history, List<String> carpool) {
    return new Rig(testbed, new Observer(testbed), new Weather(testbed.pods()), history, carpool);
  }

  /** Starts whatever is down, and returns when the pool is healthy. */
  void start() throws IOException, InterruptedException {
    testbed.startAll();
    Optional<String> amiss = observer.awaitHealth();
    if (amiss.isPresent()) {
      throw new UserError("the pool did not start: " + amiss.get());
    }
  }

  /** Waits for the jobs that no client waits for. */
  void awaitIdleness() throws InterruptedException {
    Optional<String> stuck = observer.awaitIdleness();
    if (stuck.isPresent()) {
      throw new UserError("a job never ended (P4): " + stuck.get());
    }
  }
}
