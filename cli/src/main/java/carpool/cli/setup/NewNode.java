package carpool.cli.setup;

import static java.util.Objects.requireNonNullElse;

import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A node that is to join a running pool. Whatever is null follows the node that it replaces, or one
 * of its class.
 */
public record NewNode(
    String name,
    String nodeClass,
    Integer cores,
    String memory,
    String disk,
    String address,
    Integer port,
    String host,
    String rack,
    String dir,
    List<String> dataDirs,
    Integer pod) {

  /**
   * @param replaced gives its class and pod
   * @throws UserError if it does not suit the pool
   */
  public NodeSpec toSpec(PoolSpec pool, Optional<NodeSpec> replaced, Path poolDir) {
    NodeSpec first = pool.nodes().get(0);
    if (first.isOnLoopback() != (address == null || address.startsWith("127."))) {
      throw new UserError(
          first.isOnLoopback()
              ? "this pool is on one host's loopback, which no other machine reaches. Leave out --address."
              : "say where " + name + " is, with an --address that the other machines reach.");
    }
    Optional<NodeSpec> model =
        nodeClass == null ? replaced.or(() -> middling(pool)) : ofClass(pool);
    String className = model.map(NodeSpec::nodeClass).orElse(nodeClass);
    int chosenPod = choosePod(pool, replaced);
    NodeSpec node =
        new NodeRequest(
                name,
                className,
                size(model),
                host,
                address,
                requireNonNullElse(port, first.port()),
                dir,
                chosenPod,
                rack,
                dataDirs != null ? dataDirs : model.map(this::dataDirsLike).orElse(List.of()))
            .toSpec(pool.nextId(), chosenPod, spareLoopbackAddress(pool), poolDir);
    DataDirRules.checkNew(poolDir, node.dataDirs());
    requireRoom(pool, node);
    DataDirRules.check(Stream.concat(pool.nodes().stream(), Stream.of(node)).toList());
    return inItsRack(pool, node, replaced);
  }

  /** Only folders that are named after their node, as a class's are, say where another's go. */
  private List<String> dataDirsLike(NodeSpec model) {
    List<Path> folders = model.dataDirs().stream().map(Path::of).toList();
    if (!folders.stream().allMatch(folder -> folder.endsWith(model.name()))) {
      throw new UserError(
          "%s would be like %s, which keeps its data in %s. Name each of its own folders with --data-dir."
              .formatted(name, model.name(), String.join(", ", model.dataDirs())));
    }
    return folders.stream().map(folder -> folder.resolveSibling(name).toString()).toList();
  }

  /** For a command that is run again, and finds a node of this name. */
  public void requireSame(NodeSpec existing) {
    if (address != null && !address.equals(existing.address())) {
      throw new UserError(
          "the pool has a node %s at %s already. Choose another name."
              .formatted(name, existing.address()));
    }
    if (rack != null && !rack.equals(existing.rack())) {
      throw new UserError(
          "the pool has a node %s already, and it is not in rack %s. Choose another name."
              .formatted(name, rack));
    }
  }

  /** A rack is never guessed for a new machine: a wrong one would put both copies in one rack. */
  private NodeSpec inItsRack(PoolSpec pool, NodeSpec node, Optional<NodeSpec> replaced) {
    if (pool.nodes().get(0).rack() == null) {
      if (rack != null) {
        throw new UserError(
            "the pool's other nodes have no racks. Leave out --rack, or first name theirs with `carpool racks`.");
      }
      return node;
    }
    Optional<String> sameMachine =
        Stream.concat(replaced.stream(), pool.nodes().stream())
            .filter(
                other -> other.host().equals(node.host()) || other.address().equals(node.address()))
            .filter(other -> replaced.isPresent() || !other.host().equals(NodeRequest.THIS_HOST))
            .map(NodeSpec::rack)
            .filter(Objects::nonNull)
            .findFirst();
    NodeSpec placed =
        node.inRack(
            Optional.ofNullable(rack)
                .or(() -> sameMachine)
                .orElseThrow(
                    () ->
                        new UserError(
                            "this pool names racks. Say which one "
                                + name
                                + " is in, with --rack.")));
    RackRules.check(Stream.concat(pool.nodes().stream(), Stream.of(placed)).toList());
    replaced.ifPresent(old -> RackRules.checkReplacement(pool, old, placed));
    return placed;
  }

  private static Optional<NodeSpec> middling(PoolSpec pool) {
    return pool.nodes().stream()
        .sorted(Comparator.comparingInt(NodeSpec::cores))
        .skip(pool.nodes().size() / 2)
        .findFirst();
  }

  private Optional<NodeSpec> ofClass(PoolSpec pool) {
    return pool.nodes().stream().filter(node -> node.nodeClass().equals(nodeClass)).findFirst();
  }

  private NodeSize size(Optional<NodeSpec> model) {
    NodeSize usual =
        model
            .map(node -> new NodeSize(node.cores(), node.memoryBytes(), node.diskBytes()))
            .or(() -> Optional.ofNullable(cores).map(NodeSize::standard))
            .or(() -> StandardNodes.sizeOf(nodeClass))
            .orElseThrow(
                () ->
                    new UserError(
                        "no node has the class "
                            + nodeClass
                            + ". Describe it with --cores, --memory and --disk."));
    return new NodeSize(
        requireNonNullElse(cores, usual.cores()),
        memory == null ? usual.memoryBytes() : NodeSize.parseBytes(memory),
        disk == null ? usual.diskBytes() : NodeSize.parseBytes(disk));
  }

  private int choosePod(PoolSpec pool, Optional<NodeSpec> replaced) {
    if (pod != null && !pool.pods().contains(pod)) {
      throw new UserError("there is no pod " + pod + ". `carpool status` lists them.");
    }
    Comparator<Integer> byCores =
        Comparator.comparingInt(
            each ->
                pool.nodesOf(each).stream()
                    .filter(node -> pool.takesWork(node.id()))
                    .mapToInt(NodeSpec::cores)
                    .sum());
    return replaced
        .map(NodeSpec::pod)
        .orElseGet(() -> requireNonNullElse(pod, Collections.min(pool.pods(), byCores)));
  }

  /** Null unless the pool is on the loopback device. */
  private static String spareLoopbackAddress(PoolSpec pool) {
    NodeSpec first = pool.nodes().get(0);
    return first.isOnLoopback() ? PoolRequest.loopbackAddress(first, pool.nextId()) : null;
  }

  private static void requireRoom(PoolSpec pool, NodeSpec node) {
    for (NodeSpec other : pool.nodes()) {
      boolean isBeside = other.address().equals(node.address()) || other.isOnLoopback();
      boolean portsOverlap =
          other.address().equals(node.address())
              && Math.abs(other.port() - node.port()) < NodeSpec.PORTS;
      if (portsOverlap || isBeside && other.dir().equals(node.dir())) {
        throw new UserError(
            "%s has those ports or that folder. Give another --port (%d or more away) or --data."
                .formatted(other.name(), NodeSpec.PORTS));
      }
    }
  }
}
