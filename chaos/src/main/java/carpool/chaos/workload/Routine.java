package carpool.chaos.workload;

import java.io.IOException;
import java.util.Random;

/** What one client does. */
public interface Routine {
  /** Once, before any fault, when the main table is loaded. False if the pool failed. */
  default boolean prepare(Client client) throws IOException, InterruptedException {
    return true;
  }

  /** Repeated for as long as faults strike. */
  void play(Client client, Random random) throws IOException, InterruptedException;
}
