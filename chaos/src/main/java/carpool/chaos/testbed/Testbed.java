package carpool.chaos.testbed;

import carpool.cli.host.LinkRate;
import carpool.cli.host.LocalPool;
import carpool.cli.report.DiskReport;
import carpool.cli.setup.PoolRequest;
import carpool.cli.setup.SharedExecutors;
import carpool.cli.setup.StandardNodes;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.SharedExecutor;
import carpool.metadata.spec.SparkSite;
import carpool.node.checkup.DiskStatus;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * A pool of separate machines on one host: each node has its own port on a {@link Switch} and its
 * own {@link NodeDisk}, and the clients share one more port. The process must have user, network
 * and mount namespaces of its own, so nothing here can touch the host's network or fill its disk.
 */
public final class Testbed {
  /** That of the address which {@link SharedExecutors} chooses. Nodes have the ports before it. */
  static final int CREW_PORT = 250;

  /** That of the machine from which a {@link LongLoad} is made. */
  public static final int SLOW_CLIENT_PORT = 251;

  /** So few that one crew serves all pods. */
  private static final int CORES_FOR_CREWS = 8;

  private final Path folder;
  private final LocalPool local;
  private final PoolSpec spec;
  private final Switch network;
  private final Clocks clocks;
  private final Map<Integer, NodeDisk> disks = new ConcurrentHashMap<>();
  private final List<NodeSpec> nodes = new CopyOnWriteArrayList<>();
  private final List<NodeSpec> retired = new ArrayList<>();
  private boolean closed;

  public Testbed(
      Path folder, PoolRequest request, LinkRate rate, boolean settableClocks, boolean twoDisks)
      throws IOException, InterruptedException {
    this.folder = folder;
    Shell.run("mount -t tmpfs chaos \"$1\"", folder);
    network = new Switch(folder.resolve("network"), rate);
    clocks = new Clocks(folder.resolve("clocks"), settableClocks);
    local = new LocalPool(folder.resolve("pool"));
    PoolSpec wanted = request.at(Switch::address).toSpec(local.dir(), new Random());
    spec = local.create(twoDisks ? withSecondDisks(wanted, folder.resolve("disks")) : wanted);
    if (spec.nodes().size() > CREW_PORT) {
      throw new UserError("chaos takes at most " + CREW_PORT + " nodes.");
    }
    for (int port : List.of(clientPort(), SLOW_CLIENT_PORT)) {
      network.plug(port);
      clocks.set(port, Duration.ZERO);
    }
    for (NodeSpec node : spec.nodes()) {
      install(node);
    }
  }

  private static PoolSpec withSecondDisks(PoolSpec pool, Path disks) {
    List<NodeSpec> nodes = new ArrayList<>();
    for (NodeSpec node : pool.nodes()) {
      List<String> dirs = List.of(node.dir(), disks.resolve(node.name()).toString());
      nodes.add(node.withDisks(dirs, node.diskBytes()));
    }
    return pool.with(nodes, pool.keepers(), pool.changes(), pool.pairs());
  }

  /** Before the pool starts. The crew is on this process's machine, so it is never cut off. */
  public void shareExecutors() throws IOException, InterruptedException {
    network.adopt(CREW_PORT);
    var crews = new SharedExecutors(spec, StandardNodes.hostMemoryBytes(), CORES_FOR_CREWS);
    SharedExecutor.write(local.dir(), crews.plan(local.dir()));
  }

  /** Gives the node a port and an empty disk. */
  public synchronized void install(NodeSpec node) throws IOException, InterruptedException {
    network.plug(node.id());
    clocks.set(node.id(), Duration.ZERO);
    disks.put(node.id(), new NodeDisk(node, folder.resolve("old-" + node.name())));
    nodes.add(node);
  }

  /** Switches off for good a node that has left the pool. */
  public synchronized void retire(NodeSpec node) throws IOException, InterruptedException {
    nodes.remove(node);
    retired.add(node);
    kill(List.of(node));
  }

  /** Those that are installed now. */
  public List<NodeSpec> nodes() {
    return List.copyOf(nodes);
  }

  /** The port of the next node to be added, if there is one left. */
  public Optional<Integer> freePort() {
    return Optional.of(disks.size()).filter(port -> port < CREW_PORT);
  }

  /** A place for the clients' files. */
  public Path folder() {
    return folder;
  }

  public Path poolDir() {
    return local.dir();
  }

  public List<Integer> pods() {
    return spec.pods();
  }

  public Switch network() {
    return network;
  }

  public Clocks clocks() {
    return clocks;
  }

  /**
   * What to put before a command, for it to have the network and the clock of that port's machine.
   */
  public List<String> onMachine(int port) {
    return Stream.concat(network.behind(port).stream(), clocks.wrapper(port).stream()).toList();
  }

  public int clientPort() {
    return Switch.MAX_PORTS - 1;
  }

  public NodeDisk disk(NodeSpec node) {
    return disks.get(node.id());
  }

  /** By the node's own word. It is 0 if the node does not answer. */
  public long disksInUse(NodeSpec node) throws IOException {
    return DiskReport.ask(poolDir(), List.of(node)).values().stream()
        .flatMap(List::stream)
        .filter(DiskStatus::inUse)
        .count();
  }

  public Optional<ProcessHandle> daemon(NodeSpec node) {
    return local.group(node).id().flatMap(ProcessHandle::of);
  }

  public Optional<ProcessHandle> crewDaemon() {
    return local.crews().stream()
        .findAny()
        .flatMap(crew -> local.group(crew).id())
        .flatMap(ProcessHandle::of);
  }

  synchronized void startAll() throws IOException, InterruptedException {
    ensureRunning(nodes);
    for (SharedExecutor crew : closed ? List.<SharedExecutor>of() : local.crews()) {
      local.start(crew);
    }
  }

  public void killAll() throws IOException, InterruptedException {
    local.stop();
  }

  /** Does what a service manager would, for the nodes whose daemons have ended. */
  public synchronized void ensureRunning(List<NodeSpec> wanted)
      throws IOException, InterruptedException {
    for (NodeSpec node : wanted) {
      if (!closed && nodes.contains(node) && daemon(node).isEmpty()) {
        File output = node.logs().resolve("daemon.out").toFile();
        local.start(node, onMachine(node.id()), ProcessBuilder.Redirect.appendTo(output));
      }
    }
  }

  /** Returns once their processes are gone. */
  public void kill(List<NodeSpec> victims) throws IOException, InterruptedException {
    local.stop(victims);
  }

  /** Ends every process that this one started, and keeps the nodes' logs. */
  public synchronized void close(Path logs) throws IOException, InterruptedException {
    closed = true;
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    local.stop();
    Files.createDirectories(logs);
    for (SparkSite site : Stream.of(nodes, retired, local.crews()).flatMap(List::stream).toList()) {
      Shell.run("cp -rT \"$1\" \"$2\"", site.logs(), logs.resolve(site.name()));
    }
  }
}
