package carpool.exchange.driver;

import carpool.coding.Member;
import carpool.coding.Ownership;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Who owns each partition. It only says where rows are sent first: any node can collect any
 * partition later.
 *
 * @param owners by partition: the owner, then its twin if it has one
 */
public record Seating(List<List<Integer>> owners) {
  /** A partition this many times the mean is worth seating by size for. */
  private static final double HOT = 1.8;

  /**
   * @param bySize whether the stage may choose its own owners. Stages that are joined may not: they
   *     deal partitions in the same way, so that matching ones meet.
   * @param twins whether two nodes should reduce each partition, which saves copying the output
   */
  public record Policy(boolean bySize, boolean twins) {}

  static Seating choose(Pod pod, Policy policy, long[] sampledBytes) {
    List<Member> available = pod.availableMembers();
    List<Member> live = available.isEmpty() ? pod.members() : available;
    Set<Integer> liveNodes = live.stream().map(Member::node).collect(Collectors.toSet());
    double mean = Arrays.stream(sampledBytes).average().orElse(0);
    int[] first =
        policy.bySize && Arrays.stream(sampledBytes).anyMatch(bytes -> bytes > HOT * mean)
            ? Ownership.bySize(sampledBytes, live)
            : Ownership.deal(sampledBytes.length, pod.members(), liveNodes);
    int[] second = policy.twins ? Ownership.twins(first, live, pod::areApart) : null;
    return new Seating(
        IntStream.range(0, first.length)
            .mapToObj(
                p ->
                    policy.twins && second[p] >= 0
                        ? List.of(first[p], second[p])
                        : List.of(first[p]))
            .toList());
  }

  /** Each node's partitions, ascending. */
  Map<Integer, List<Integer>> shares() {
    Map<Integer, List<Integer>> shares = new TreeMap<>();
    for (int partition = 0; partition < owners.size(); partition++) {
      for (int node : owners.get(partition)) {
        shares.computeIfAbsent(node, key -> new ArrayList<>()).add(partition);
      }
    }
    return shares;
  }
}
