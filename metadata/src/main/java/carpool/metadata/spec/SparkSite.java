package carpool.metadata.spec;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;

/** Where a Spark driver and an executor can run: a node, or a {@link SharedExecutor}. */
public interface SparkSite {
  String name();

  String address();

  /** The first of {@link NodeSpec#PORTS} ports. */
  int port();

  /** How many tasks its executor runs at once. */
  int cores();

  String dir();

  /** Where its daemon listens. */
  default InetSocketAddress socketAddress() {
    return new InetSocketAddress(address(), port());
  }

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

  /**
   * The port for an executor that starts now. Its predecessor keeps its own, even after SIGKILL,
   * for as long as one of its threads is stuck on a disk.
   */
  default int freeExecutorBlocksPort() {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(address(), executorBlocksPort()));
      return executorBlocksPort();
    } catch (IOException taken) {
      return port() + 5;
    }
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
