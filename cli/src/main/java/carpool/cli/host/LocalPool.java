package carpool.cli.host;

import carpool.dashboard.Sites;
import carpool.link.PoolSecret;
import carpool.node.Jvm;
import carpool.node.MulticastCheck;
import carpool.pool.Crew;
import carpool.pool.NodeSpec;
import carpool.pool.PoolSpec;
import carpool.pool.security.PrivateFolders;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The part of a pool that is on this host: its folder, its processes and its link. */
public final class LocalPool {
  private final Path dir;

  /** The folder need not exist. Every spelling of its path gives the same {@link #dir}. */
  public LocalPool(Path dir) throws IOException {
    this.dir = dir.toFile().getCanonicalFile().toPath();
  }

  public Path dir() {
    return dir;
  }

  public boolean exists() {
    return Files.exists(PoolSpec.file(dir));
  }

  public PoolSpec spec() {
    return PoolSpec.read(dir);
  }

  public ShapedLink link() {
    return new ShapedLink(dir);
  }

  public Door door() {
    return new Door(dir, link());
  }

  /** Where a browser on this host finds the dashboard. Those that listen come first. */
  public List<URI> dashboards() throws IOException {
    if (link().isOpen()) {
      return door().address().stream().toList();
    }
    Map<Boolean, List<URI>> listening =
        Sites.of(spec()).stream()
            .map(Sites::address)
            .collect(Collectors.partitioningBy(Network::listens));
    return Stream.concat(listening.get(true).stream(), listening.get(false).stream()).toList();
  }

  public ProcessGroup group(NodeSpec node) {
    return new ProcessGroup(dir, "node-" + node.name());
  }

  public List<Crew> crews() {
    return Crew.all(dir);
  }

  public ProcessGroup group(Crew crew) {
    return new ProcessGroup(dir, crew.name());
  }

  public boolean isHere(NodeSpec node) {
    return Network.isHere(node);
  }

  /** Whether the pods can multicast their frames. It may take a few seconds. */
  public boolean hasMulticast() throws IOException, InterruptedException {
    return MulticastCheck.worksInPods(spec(), PoolSecret.load(PoolSpec.secretDir(dir)));
  }

  /** Whether any node runs on this host. */
  public boolean hasRunningNodes() {
    return exists() && spec().nodes().stream().anyMatch(node -> group(node).id().isPresent());
  }

  /**
   * Whether the pool is known not to run: all its nodes are on this host, and none of them runs.
   */
  public boolean isDown() {
    return !hasRunningNodes() && spec().nodes().stream().allMatch(this::isHere);
  }

  /**
   * Writes the secret and pool.json, and returns what was written: a pool on loopback addresses is
   * told whether multicast works there.
   */
  public PoolSpec create(PoolSpec wanted) throws IOException {
    boolean onLoopback = wanted.node(0).isOnLoopback();
    PoolSpec spec =
        onLoopback && !Network.loopbackMulticasts(wanted.multicastGroup())
            ? wanted.withoutMulticast()
            : wanted;
    PrivateFolders.ensure(dir);
    if (!Files.exists(PoolSpec.secretDir(dir))) {
      PoolSecret.create(PoolSpec.secretDir(dir));
    }
    spec.write(dir);
    return spec;
  }

  /** Undoes {@link #create} for a pool that never started. Its logs stay. */
  public void discard() throws IOException {
    for (NodeSpec node : spec().nodes()) {
      Folders.delete(node.zooKeeper());
    }
    Files.delete(PoolSpec.file(dir));
    Files.deleteIfExists(Crew.file(dir));
    Folders.delete(PoolSpec.secretDir(dir));
  }

  /** Waits until no other command is starting nodes, and keeps others waiting until closed. */
  public Closeable lock() throws IOException {
    PrivateFolders.ensure(dir);
    Path file = Files.createDirectories(ProcessGroup.runDir(dir)).resolve("lock");
    return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)
        .lock()
        .channel();
  }

  /** Starts a node's daemon, once whatever is left of its last life has been ended. */
  public Process start(NodeSpec node, ProcessBuilder.Redirect output)
      throws IOException, InterruptedException {
    return start(node, List.of(), output);
  }

  /** The same, through a wrapper such as {@code nsenter} that becomes the command after it. */
  public Process start(NodeSpec node, List<String> wrapper, ProcessBuilder.Redirect output)
      throws IOException, InterruptedException {
    stop(List.of(node));
    var daemon = new ProcessBuilder(new ArrayList<>(wrapper));
    daemon.command().addAll(Jvm.installed().daemon(dir, node));
    return group(node).start(daemon.redirectErrorStream(true).redirectOutput(output));
  }

  /** Starts a crew's daemon, unless it runs. Returns whether it did. */
  public boolean start(Crew crew) throws IOException, InterruptedException {
    ProcessGroup group = group(crew);
    if (group.id().isPresent() && !group.isPaused()) {
      return false;
    }
    ProcessGroup.kill(List.of(group));
    Path output = Files.createDirectories(crew.logs()).resolve("daemon.out");
    var daemon = new ProcessBuilder(Jvm.installed().daemon(dir, crew));
    group.start(daemon.redirectErrorStream(true).redirectOutput(output.toFile()));
    return true;
  }

  public void stop(List<NodeSpec> nodes) throws IOException, InterruptedException {
    ProcessGroup.kill(nodes.stream().map(this::group).toList());
  }

  /** Ends every process of the pool on this host, and its link. It needs no pool.json. */
  public void stop() throws IOException, InterruptedException {
    ProcessGroup.kill(ProcessGroup.recorded(dir));
  }
}
