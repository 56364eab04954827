package carpool.chaos.faults;

import carpool.chaos.history.Role;
import carpool.metadata.spec.NodeSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The nodes that the victim of a partial partition cannot reach.
 *
 * @param sparesZooKeeper whether ZooKeeper's connections still work between the victim and them
 */
record PartialCut(List<NodeSpec> unreachable, boolean sparesZooKeeper) {
  /** They follow the port of the node itself: see {@link NodeSpec}. */
  private static final int ZOOKEEPER_PORTS = 5;

  /**
   * A client loses one node. A worker, or a driver's node, loses most of its pod but keeps its
   * ZooKeeper session, so the pool goes on listing it as up. A ZooKeeper server loses some of the
   * other nodes entirely, which may include the other servers.
   *
   * @param victim empty for a client
   */
  static PartialCut choose(Role role, List<NodeSpec> victim, List<NodeSpec> pool, Random random) {
    List<NodeSpec> others = new ArrayList<>(pool);
    others.removeAll(victim);
    Collections.shuffle(others, random);
    if (role == Role.CLIENT) {
      return new PartialCut(others.subList(0, 1), false);
    }
    if (role == Role.KEEPER || role == Role.KEEPER_LEADER) {
      return new PartialCut(others.subList(0, random.nextInt(1, others.size())), false);
    }
    int pod = victim.get(0).pod();
    List<NodeSpec> podMates = others.stream().filter(node -> node.pod() == pod).toList();
    List<NodeSpec> peers = podMates.isEmpty() ? others : podMates;
    int count = random.nextInt(peers.size() / 2, peers.size()) + 1;
    return new PartialCut(peers.subList(0, count), true);
  }

  List<Integer> switchPorts() {
    return unreachable.stream().map(NodeSpec::id).toList();
  }

  /** The ports on which any of the nodes would serve ZooKeeper, if those are spared. */
  Set<Integer> sparedTcpPorts(List<NodeSpec> pool) {
    return pool.stream()
        .filter(node -> sparesZooKeeper)
        .flatMap(node -> IntStream.rangeClosed(1, ZOOKEEPER_PORTS).mapToObj(i -> node.port() + i))
        .collect(Collectors.toSet());
  }

  @Override
  public String toString() {
    return unreachable.stream().map(NodeSpec::name).sorted().collect(Collectors.joining(", "))
        + (sparesZooKeeper ? " (not ZooKeeper's)" : "");
  }
}
