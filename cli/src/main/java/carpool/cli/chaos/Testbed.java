package carpool.cli.chaos;

import carpool.cli.host.LinkRate;
import carpool.cli.host.LocalPool;
import carpool.cli.host.ProcessStat;
import carpool.cli.setup.PoolRequest;
import carpool.pool.NodeSpec;
import carpool.pool.PoolSpec;
import carpool.pool.UserError;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/**
 * A pool of separate machines on one host: each node has its own port on a {@link Switch} and its
 * own {@link NodeDisk}, and the clients share one more port. The process must have user, network
 * and mount namespaces of its own, so nothing here can touch the host's network or fill its disk.
 */
final class Testbed {
  private final Path folder;
  private final LocalPool local;
  private final PoolSpec spec;
  private final Switch network;
  private final Map<NodeSpec, NodeDisk> disks = new HashMap<>();
  private boolean closed;

  Testbed(Path folder, PoolRequest nodes, LinkRate rate) throws IOException, InterruptedException {
    this.folder = folder;
    Shell.run("mount -t tmpfs chaos \"$1\"", folder);
    network = new Switch(folder.resolve("network"), rate);
    local = new LocalPool(folder.resolve("pool"));
    spec = local.create(nodes.at(Switch::address).toSpec(local.dir(), new Random()));
    if (clientPort() >= Switch.MOST_PORTS) {
      throw new UserError("chaos takes fewer than " + Switch.MOST_PORTS + " nodes.");
    }
    network.plug(clientPort());
    for (NodeSpec node : spec.nodes()) {
      network.plug(node.id());
      disks.put(node, new NodeDisk(node, folder.resolve("old-" + node.name())));
    }
  }

  /** A place for the clients' files. */
  Path folder() {
    return folder;
  }

  Path poolDir() {
    return local.dir();
  }

  PoolSpec spec() {
    return spec;
  }

  Switch network() {
    return network;
  }

  int clientPort() {
    return spec.nodes().size();
  }

  NodeDisk disk(NodeSpec node) {
    return disks.get(node);
  }

  Optional<ProcessHandle> daemon(NodeSpec node) {
    return local.group(node).id().flatMap(ProcessHandle::of);
  }

  /** The daemon's child that runs this class. */
  Optional<ProcessHandle> child(NodeSpec node, String mainClass) {
    return daemon(node).stream()
        .flatMap(ProcessHandle::children)
        .filter(
            child ->
                ProcessStat.of(child.pid()).filter(it -> it.hasArgument(mainClass)).isPresent())
        .findAny();
  }

  /** Does what a service manager would, for a node whose daemon has ended. */
  synchronized void ensureRunning(NodeSpec node) throws IOException, InterruptedException {
    if (!closed && daemon(node).isEmpty()) {
      File output = node.logs().resolve("daemon.out").toFile();
      local.start(node, network.behind(node.id()), ProcessBuilder.Redirect.appendTo(output));
    }
  }

  void startAll() throws IOException, InterruptedException {
    for (NodeSpec node : spec.nodes()) {
      ensureRunning(node);
    }
  }

  /** Returns once their processes are gone. */
  void kill(List<NodeSpec> nodes) throws IOException, InterruptedException {
    local.stop(nodes);
  }

  /** Ends every process that this one started, and keeps the nodes' logs. */
  synchronized void close(Path logs) throws IOException, InterruptedException {
    closed = true;
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    local.stop();
    Files.createDirectories(logs);
    for (NodeSpec node : spec.nodes()) {
      Shell.run("cp -rT \"$1\" \"$2\"", node.logs(), logs.resolve(node.name()));
    }
  }
}
