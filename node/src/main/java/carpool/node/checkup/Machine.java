package carpool.node.checkup;

import carpool.node.store.Volume;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * What a daemon can tell of its machine without a test.
 *
 * @param build empty if the daemon was not started through {@code carpool}
 * @param mtu the largest packet that the daemon sends
 * @param fileSystem tells apart the file systems of one machine
 * @param memoryBytes of the machine, or of the daemon's container
 * @param socketBufferBytes the most that the kernel lets a socket hold of what it has received
 */
public record Machine(
    String build,
    String java,
    boolean hasClassArchive,
    int cores,
    long memoryBytes,
    String fileSystem,
    long fileSystemFreeBytes,
    int mtu,
    long socketBufferBytes,
    long mostOpenFiles,
    long clockMillis) {
  static Machine of(Volume volume, int mtu) throws IOException {
    var system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    try (var socket = new DatagramSocket(null)) {
      socket.setReceiveBufferSize(Integer.MAX_VALUE);
      return new Machine(
          ownBuild(),
          Runtime.version().toString(),
          Files.exists(home().resolve("spark.jsa")),
          allowedCores(),
          system.getTotalMemorySize(),
          Long.toString(volume.device()),
          volume.freeBytes(),
          mtu,
          socket.getReceiveBufferSize(),
          system.getMaxFileDescriptorCount(),
          System.currentTimeMillis());
    }
  }

  /** A digest of the sources that this process was built from. */
  public static String ownBuild() throws IOException {
    Path file = home().resolve("lib/build");
    return Files.exists(file) ? Files.readString(file).strip() : "";
  }

  private static Path home() {
    return Path.of(System.getProperty("carpool.home", ""));
  }

  /** The JVM cannot say: a daemon is told that it has two. */
  private static int allowedCores() throws IOException {
    String field = "Cpus_allowed:";
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith(field))
        .flatMapToInt(line -> line.substring(field.length()).chars())
        .map(digit -> Integer.bitCount(Math.max(0, Character.digit(digit, 16))))
        .sum();
  }
}
