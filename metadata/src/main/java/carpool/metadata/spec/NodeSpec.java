package carpool.metadata.spec;

import carpool.coding.Member;
import carpool.link.Digest;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/**
 * One node of the pool, and where things are in its folder.
 *
 * @param host the machine. To keep copies apart, use {@link PoolSpec#failureDomain} instead.
 * @param port for TCP calls and UDP unicast. The next four ports are ZooKeeper's, and the five
 *     after those are Spark's. The last two are the dashboard's.
 * @param diskBytes the most that it may store, in all its data folders
 * @param dir its own folder, with its logs, its identity and its ZooKeeper server's files
 * @param rack null in a pool that names no racks
 * @param dataDirs empty if it keeps all data in {@code dir}. Use {@link #dataFolders}.
 * @param diskBytesPerSecond of all its disks together, or null if the pool file gave none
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
    @JsonInclude(JsonInclude.Include.NON_NULL) String rack,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> dataDirs,
    @JsonInclude(JsonInclude.Include.NON_NULL) Long diskBytesPerSecond)
    implements SparkSite, Serializable {

  /** A node uses this many ports, from {@link #port} up. */
  public static final int PORTS = 12;

  private static final int MAX_SOCKET_PATH_BYTES = 100;

  public NodeSpec {
    dataDirs =
        dataDirs == null || dataDirs.equals(List.of(dir)) ? List.of() : List.copyOf(dataDirs);
  }

  /** A node with one folder. */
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
      String dir,
      String rack) {
    this(
        id,
        name,
        nodeClass,
        pod,
        host,
        address,
        port,
        cores,
        memoryBytes,
        diskBytes,
        dir,
        rack,
        null,
        null);
  }

  /** A node with one folder, in a pool that names no racks. */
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
        id,
        name,
        nodeClass,
        pod,
        host,
        address,
        port,
        cores,
        memoryBytes,
        diskBytes,
        dir,
        newRack,
        dataDirs,
        diskBytesPerSecond);
  }

  public NodeSpec withDisks(List<String> dirs, long bytes) {
    return new NodeSpec(
        id,
        name,
        nodeClass,
        pod,
        host,
        address,
        port,
        cores,
        memoryBytes,
        bytes,
        dir,
        rack,
        dirs,
        diskBytesPerSecond);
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

  /** All that the node lists, whether they work or not. */
  public List<DataFolder> dataFolders() {
    return dataDirs.isEmpty()
        ? List.of(ownFolder())
        : dataDirs.stream().map(Path::of).map(DataFolder::new).toList();
  }

  public DataFolder ownFolder() {
    return new DataFolder(Path.of(dir));
  }

  /** Only for a node with one folder, like {@link #blob} and {@link #stages}. */
  public Path blobs() {
    return ownFolder().blobs();
  }

  public Path blob(Digest digest) {
    return ownFolder().blob(digest);
  }

  public Path stages() {
    return ownFolder().stages();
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
    return socketPathBytes().length <= MAX_SOCKET_PATH_BYTES ? socketInDir() : socketInTmp();
  }

  /** Also serves a node that goes on after the disk of its own folder has failed. */
  public Path socketInTmp() {
    return Path.of("/tmp", "carpool-" + Digest.of(socketPathBytes()).hex(), "daemon.sock");
  }

  private Path socketInDir() {
    return Path.of(dir, "run", "daemon.sock").toAbsolutePath();
  }

  private byte[] socketPathBytes() {
    return socketInDir().toString().getBytes(StandardCharsets.UTF_8);
  }
}
