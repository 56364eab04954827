package carpool.shuffle.coordinator;

import carpool.coding.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Nodes that receive the same frames, such as a pair, and the partitions that they are sent.
 *
 * @param partitions ascending. There may be none, for a node that only maps.
 * @param holders those of the nodes that need the rows. A bundle that they all have is not sent.
 */
record Owner(List<Integer> nodes, List<Integer> partitions, List<Integer> holders) {
  Owner(List<Integer> nodes, List<Integer> partitions) {
    this(nodes, partitions, nodes);
  }

  /**
   * Every member is in exactly one owner. Each of these pairs is sent both partners' partitions.
   */
  static List<Owner> all(
      PartitionAssignment assignment, List<Member> members, List<List<Integer>> pairs) {
    Map<Integer, List<Integer>> shares = assignment.shares();
    Set<Integer> unpaired = new TreeSet<>(shares.keySet());
    members.forEach(member -> unpaired.add(member.node()));
    List<List<Integer>> nodeSets = new ArrayList<>();
    for (List<Integer> pair : pairs) {
      if (unpaired.containsAll(pair)) {
        nodeSets.add(pair);
        unpaired.removeAll(pair);
      }
    }
    unpaired.forEach(node -> nodeSets.add(List.of(node)));
    return nodeSets.stream()
        .map(
            nodes ->
                new Owner(
                    nodes,
                    nodes.stream()
                        .flatMap(node -> shares.getOrDefault(node, List.of()).stream())
                        .sorted()
                        .toList()))
        .toList();
  }
}
