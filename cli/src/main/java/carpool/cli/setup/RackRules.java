package carpool.cli.setup;

import carpool.coding.Pair;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Refuses racks that cannot describe real machines, since copies would only seem to be apart. */
public final class RackRules {
  private RackRules() {}

  /**
   * @throws UserError unless all nodes or none have a rack, and each machine is in one rack
   */
  static void check(List<NodeSpec> nodes) {
    Optional<NodeSpec> with = nodes.stream().filter(node -> node.rack() != null).findFirst();
    Optional<NodeSpec> without = nodes.stream().filter(node -> node.rack() == null).findFirst();
    if (with.isEmpty()) {
      return;
    }
    if (without.isPresent()) {
      throw new UserError(
          "give every node a rack, or none: %s is in rack %s, but %s has no rack."
              .formatted(with.get().name(), with.get().rack(), without.get().name()));
    }
    // A trial pool on this host may imitate racks without inventing names for hosts too.
    List<NodeSpec> onMachines =
        nodes.stream()
            .filter(node -> !(node.isOnLoopback() && node.host().equals(NodeRequest.THIS_HOST)))
            .toList();
    requireOneRackEach(onMachines, "host", NodeSpec::host);
    requireOneRackEach(onMachines, "address", NodeSpec::address);
  }

  /**
   * @throws UserError if the new node would take the old one's place in its partner's own rack
   */
  public static void checkReplacement(PoolSpec pool, NodeSpec old, NodeSpec replacement) {
    for (Pair pair : pool.pairsOf(old.pod())) {
      if (pair.has(old.id()) && !pair.has(replacement.id())) {
        NodeSpec partner = pool.node(pair.partnerOf(old.id()).node());
        if (Objects.equals(replacement.rack(), partner.rack())
            && !Objects.equals(old.rack(), partner.rack())) {
          throw new UserError(
              "%s would share rack %s with its partner %s. Choose another rack, or use `carpool add` and `carpool drain`."
                  .formatted(replacement.name(), partner.rack(), partner.name()));
        }
      }
    }
  }

  private static void requireOneRackEach(
      List<NodeSpec> nodes, String what, Function<NodeSpec, String> machineOf) {
    Map<String, NodeSpec> firstOn = new HashMap<>();
    for (NodeSpec node : nodes) {
      NodeSpec first = firstOn.computeIfAbsent(machineOf.apply(node), machine -> node);
      if (!first.rack().equals(node.rack())) {
        throw new UserError(
            "the %s %s cannot be in two racks: %s is in %s, and %s is in %s."
                .formatted(
                    what,
                    machineOf.apply(node),
                    first.name(),
                    first.rack(),
                    node.name(),
                    node.rack()));
      }
    }
  }
}
