package carpool.pool;

import carpool.link.Groups;
import carpool.link.MalformedException;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The pool as its operator described it: {@code pool.json} in the pool's folder.
 *
 * @param nodes in order of their ids, from 0
 * @param keepers the nodes whose daemons embed ZooKeeper; empty with an external ensemble
 * @param externalZooKeeper a connect string, or null
 * @param multicast false where the network has none
 */
public record PoolSpec(
    String id,
    List<NodeSpec> nodes,
    List<Integer> keepers,
    String externalZooKeeper,
    String multicastAddress,
    int multicastPort,
    boolean multicast)
    implements Serializable {

  private static final int KEEPERS = 3;

  public PoolSpec {
    nodes = List.copyOf(nodes);
    keepers = List.copyOf(keepers);
    for (int i = 0; i < nodes.size(); i++) {
      if (nodes.get(i).id() != i) {
        throw new IllegalArgumentException("node ids must count from 0, in order");
      }
    }
  }

  public static Path file(Path poolDir) {
    return poolDir.resolve("pool.json");
  }

  public static Path secretDir(Path poolDir) {
    return poolDir.resolve("secret");
  }

  /**
   * @throws UserError if the folder holds no pool
   */
  public static PoolSpec read(Path poolDir) {
    try {
      return Json.fromBytes(Files.readAllBytes(file(poolDir)), PoolSpec.class);
    } catch (NoSuchFileException e) {
      throw new UserError(
          "there is no pool in "
              + poolDir
              + ": start one with `carpool up`, or name another folder with --dir");
    } catch (IOException | MalformedException e) {
      throw new UserError(
          "cannot read " + file(poolDir) + ": mend or restore it (" + e.getMessage() + ")", e);
    }
  }

  /** Atomic and durable. */
  public void write(Path poolDir) {
    try {
      Files.createDirectories(poolDir);
      DurableFiles.replace(
          file(poolDir), (Json.pretty(this) + "\n").getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The nodes that should embed ZooKeeper: three, on as many hosts and pods as possible and of
   * middling size, or one if there are fewer than three nodes. A small node has no memory to spare,
   * and the loss of a large one costs enough without an election.
   */
  public static List<Integer> chooseKeepers(List<NodeSpec> nodes) {
    List<NodeSpec> chosen = new ArrayList<>();
    List<NodeSpec> left = new ArrayList<>(nodes);
    int medianCores = nodes.stream().map(NodeSpec::cores).sorted().toList().get(nodes.size() / 2);
    while (chosen.size() < (nodes.size() < KEEPERS ? 1 : KEEPERS)) {
      left.sort(
          Comparator.comparingLong(
                  (NodeSpec n) -> chosen.stream().filter(c -> c.host().equals(n.host())).count())
              .thenComparingLong(n -> chosen.stream().filter(c -> c.pod() == n.pod()).count())
              .thenComparingInt(n -> Math.abs(n.cores() - medianCores)));
      chosen.add(left.remove(0));
    }
    return chosen.stream().map(NodeSpec::id).sorted().toList();
  }

  public PoolSpec withoutMulticast() {
    return new PoolSpec(
        id, nodes, keepers, externalZooKeeper, multicastAddress, multicastPort, false);
  }

  public NodeSpec node(int id) {
    return nodes.get(id);
  }

  /** In ascending order. */
  public List<Integer> pods() {
    return nodes.stream().map(NodeSpec::pod).distinct().sorted().toList();
  }

  /** In order of their ids. */
  public List<NodeSpec> nodesOf(int pod) {
    return nodes.stream().filter(node -> node.pod() == pod).toList();
  }

  /**
   * @throws UserError if no node of the pool has that name
   */
  public NodeSpec node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new UserError(
                    "the pool has no node " + name + ". `carpool status` lists its nodes."));
  }

  /** The address that every node listens to, for what goes to several pods at once. */
  public InetSocketAddress multicastGroup() {
    return new InetSocketAddress(multicastAddress, multicastPort);
  }

  /** A pod's own address, for its exchange. They follow the pool's, within its /16. */
  public InetSocketAddress multicastGroup(int pod) {
    ByteBuffer address = ByteBuffer.wrap(multicastGroup().getAddress().getAddress());
    address.putShort(2, (short) (address.getShort(2) + 1 + pod));
    try {
      return new InetSocketAddress(InetAddress.getByAddress(address.array()), multicastPort);
    } catch (UnknownHostException e) {
      throw new IllegalStateException("the address has kept its length", e);
    }
  }

  public Groups multicastGroups() {
    // Asked for every receiver of every frame.
    Map<Integer, InetSocketAddress> byPod = new ConcurrentHashMap<>();
    return new Groups(
        multicastGroup(), id -> byPod.computeIfAbsent(node(id).pod(), this::multicastGroup));
  }
}
