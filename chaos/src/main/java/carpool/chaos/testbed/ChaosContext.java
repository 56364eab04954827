package carpool.chaos.testbed;

import carpool.chaos.history.History;
import carpool.metadata.common.UserError;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * What all parts of a run share.
 *
 * @param carpool the command line, before its arguments
 */
public record ChaosContext(
    Testbed testbed,
    Observer observer,
    ActiveFaults activeFaults,
    History history,
    List<String> carpool) {
  public static ChaosContext on(Testbed testbed, History history, List<String> carpool) {
    return new ChaosContext(
        testbed, new Observer(testbed), new ActiveFaults(testbed.pods()), history, carpool);
  }

  /** Starts whatever is down, and returns when the pool is healthy. */
  public void start() throws IOException, InterruptedException {
    testbed.startAll();
    Optional<String> amiss = observer.awaitHealth();
    if (amiss.isPresent()) {
      throw new UserError("the pool did not start: " + amiss.get());
    }
  }

  /** Waits for the jobs that no client waits for. */
  public void awaitIdleness() throws InterruptedException {
    Optional<String> stuck = observer.awaitIdleness();
    if (stuck.isPresent()) {
      throw new UserError("a job never ended (P4): " + stuck.get());
    }
  }
}
