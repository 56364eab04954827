package carpool.cli.setup;

import carpool.coding.Member;
import carpool.coding.Pods;
import carpool.metadata.common.UserError;
import carpool.planner.Planner;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * How the operator wants the nodes divided into pods, unless each node names its own.
 *
 * @param pods null to leave their number to the planner
 */
record Division(Integer pods, boolean keepHostsTogether) {
  static final Division OPEN = new Division(null, false);

  /** The divisions among which the planner may choose. */
  List<int[]> toTry(List<NodeRequest> nodes) {
    return pods != null || areNamed(nodes)
        ? List.of(of(nodes, Optional.empty()))
        : Planner.podCounts(nodes.size()).stream()
            .map(count -> of(nodes, Optional.of(count)))
            .toList();
  }

  /**
   * The pod of each node, in order.
   *
   * @param planned the number of pods, unless the operator has said otherwise
   */
  int[] of(List<NodeRequest> nodes, Optional<Integer> planned) {
    if (areNamed(nodes)) {
      return named(nodes);
    }
    int count = pods == null ? planned.orElse(Pods.usualCount(nodes.size())) : pods;
    int most = nodes.size() / Pods.MIN_NODES;
    if (count < 1 || count > most) {
      throw new UserError(
          "%d nodes make from 1 to %d pods (a pod keeps everything twice), not %d."
              .formatted(nodes.size(), most, count));
    }
    List<Member> members =
        IntStream.range(0, nodes.size())
            .mapToObj(id -> new Member(id, nodes.get(id).size().cores()))
            .toList();
    Function<NodeRequest, String> place =
        keepHostsTogether ? NodeRequest::hostName : NodeRequest.failureDomains(nodes);
    return Pods.divide(members, id -> place.apply(nodes.get(id)), count, keepHostsTogether);
  }

  private static boolean areNamed(List<NodeRequest> nodes) {
    return nodes.stream().anyMatch(node -> node.pod() != null);
  }

  private int[] named(List<NodeRequest> nodes) {
    if (pods != null || nodes.stream().anyMatch(node -> node.pod() == null)) {
      throw new UserError("give every node its pod, or none and at most the number of pods.");
    }
    int[] podOf = nodes.stream().mapToInt(NodeRequest::pod).toArray();
    long count = Arrays.stream(podOf).distinct().count();
    for (int pod = 0; pod < count; pod++) {
      if (IntStream.of(podOf).filter(Integer.valueOf(pod)::equals).count() < Pods.MIN_NODES) {
        throw new UserError(
            "number the pods from 0 and give each at least 2 nodes: pod " + pod + " has fewer.");
      }
    }
    return podOf;
  }
}
