package carpool.pool;

import java.nio.file.Path;

/** Where a Spark driver and an executor can run: a node, or a {@link Crew}. */
public interface SparkSite {
  String name();

  String address();

  /** The first of {@link NodeSpec#PORTS} ports. */
  int port();

  /** How many tasks its executor runs at once. */
  int cores();

  String dir();

  /** Where its driver listens for executors. */
  default int driverPort() {
    return port() + 6;
  }

  /** Where its driver serves the code of its stages. */
  default int driverBlocksPort() {
    return port() + 7;
  }

  /** Where its executor passes that code on to others. */
  default int executorBlocksPort() {
    return port() + 8;
  }

  /** Where the driver that has that {@link #driverPort} answers the dashboard. */
  static int lookoutPort(int driverPort) {
    return driverPort + 5;
  }

  default Path scratch() {
    return Path.of(dir(), "scratch");
  }

  default Path logs() {
    return Path.of(dir(), "logs");
  }
}
