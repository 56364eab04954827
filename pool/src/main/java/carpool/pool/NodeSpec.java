package carpool.pool;

import carpool.coding.Member;
import carpool.link.Digest;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/**
 * One node of the pool, and where things are in its folder.
 *
 * @param host the machine. To keep copies apart, use {@link PoolSpec#failureDomain} instead.
 * @param port for TCP calls and UDP unicast. The next five ports are ZooKeeper's, and the four
 *     after those are Spark's. The last two are the dashboard's.
 * @param rack null in a pool that names no racks
 */
public record NodeSpec(
    int id,
    String name,
    String nodeClass,
    int pod,
    String host,
    String address,
    int port,
    int cores,
    long memoryBytes,
    long diskBytes,
    String dir,
    @JsonInclude(JsonInclude.Include.NON_NULL) String rack)
    implements SparkSite, Serializable {

  /** A node uses this many ports, from {@link #port} up. */
  public static final int PORTS = 12;

  private static final int MAX_SOCKET_PATH_BYTES = 100;

  /** A node of a pool that names no racks. */
  public NodeSpec(
      int id,
      String name,
      String nodeClass,
      int pod,
      String host,
      String address,
      int port,
      int cores,
      long memoryBytes,
      long diskBytes,
      String dir) {
    this(id, name, nodeClass, pod, host, address, port, cores, memoryBytes, diskBytes, dir, null);
  }

  public NodeSpec inRack(String newRack) {
    return new NodeSpec(
        id, name, nodeClass, pod, host, address, port, cores, memoryBytes, diskBytes, dir, newRack);
  }

  public InetSocketAddress socketAddress() {
    return new InetSocketAddress(address, port);
  }

  /** Whether it is one of the nodes that {@code carpool up} made on one machine. */
  @JsonIgnore
  public boolean isOnLoopback() {
    return address.startsWith("127.");
  }

  /** Where the node serves the dashboard, if it is one of those that do. */
  public int dashboardPort() {
    return port + 10;
  }

  public Member member() {
    return new Member(id, cores);
  }

  public Path blobs() {
    return Path.of(dir, "blobs");
  }

  public Path blob(Digest digest) {
    return blobs().resolve(digest.hex());
  }

  public Path stages() {
    return Path.of(dir, "stages");
  }

  public Path zooKeeper() {
    return Path.of(dir, "zookeeper");
  }

  /**
   * Where the daemon listens for its own executor. The kernel limits a socket's path, so for a deep
   * node folder it lies under /tmp. Either way its parent is a folder for this socket alone, which
   * the daemon must make private.
   */
  public Path localSocket() {
    Path inNodeFolder = Path.of(dir, "run", "daemon.sock").toAbsolutePath();
    byte[] bytes = inNodeFolder.toString().getBytes(StandardCharsets.UTF_8);
    return bytes.length <= MAX_SOCKET_PATH_BYTES
        ? inNodeFolder
        : Path.of("/tmp", "carpool-" + Digest.of(bytes).hex(), "daemon.sock");
  }
}
