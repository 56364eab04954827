package carpool.shuffle.coordinator;

import carpool.coding.Member;
import carpool.coding.Ownership;
import carpool.shuffle.health.NodeTracker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Who owns each partition. It only says where rows are sent first: any node can fetch any partition
 * later.
 *
 * @param owners by partition
 */
public record PartitionAssignment(List<Integer> owners) {
  /** A partition this many times the mean is worth assigning by size for. */
  private static final double HOT = 1.8;

  /** The share of a stage's inputs from which resending costs more than fetching uncoded. */
  private static final double WORTH_RESUMING = 0.2;

  /**
   * Only some stages may choose their owners by size. Stages that are joined may not: they deal
   * partitions in the same way, so that matching ones meet.
   */
  static PartitionAssignment choose(NodeTracker pod, Shuffle.Plan plan, long[] sampledBytes) {
    if (plan.prefersHome() && pod.home().isPresent()) {
      return new PartitionAssignment(List.of(pod.home().get()));
    }
    List<Member> available = pod.availableMembers();
    List<Member> live = available.isEmpty() ? pod.members() : available;
    Set<Integer> liveNodes =
        plan.joined()
            .map(stages -> stages.live(pod))
            .orElseGet(() -> live.stream().map(Member::node).collect(Collectors.toSet()));
    double mean = Arrays.stream(sampledBytes).average().orElse(0);
    int[] owners =
        plan.assignsBySize() && Arrays.stream(sampledBytes).anyMatch(bytes -> bytes > HOT * mean)
            ? Ownership.bySize(sampledBytes, live)
            : deal(pod, plan, liveNodes);
    return new PartitionAssignment(Arrays.stream(owners).boxed().toList());
  }

  /** Gives all partitions to the largest node that is available. */
  static PartitionAssignment toOneNode(NodeTracker pod, Shuffle.Plan plan) {
    List<Member> available = pod.availableMembers();
    List<Member> live = available.isEmpty() ? pod.members() : available;
    int node = Collections.max(live, Comparator.comparingDouble(Member::capacity)).node();
    return new PartitionAssignment(Collections.nCopies(plan.partitions(), node));
  }

  /**
   * This assignment, or the one with every member if an earlier driver had sent much of the stage
   * by that. Giving a lost node's partitions to others changes their bundles, which would all be
   * sent again, and hardly coded. It is cheaper to fetch just the lost node's partitions later.
   */
  PartitionAssignment orResumed(
      NodeTracker pod, Shuffle.Plan plan, EarlierDeliveries delivered, int inputs) {
    Set<Integer> all = pod.members().stream().map(Member::node).collect(Collectors.toSet());
    PartitionAssignment earlier =
        new PartitionAssignment(Arrays.stream(deal(pod, plan, all)).boxed().toList());
    Map<Integer, List<Integer>> changed = earlier.shares();
    Map<Integer, List<Integer>> ours = shares();
    changed
        .entrySet()
        .removeIf(
            share ->
                !pod.isAvailable(share.getKey())
                    || share.getValue().equals(ours.get(share.getKey())));
    long gained = 0;
    for (int node : changed.keySet()) {
      gained += delivered.count(node, changed.get(node));
      gained -= delivered.count(node, ours.getOrDefault(node, List.of()));
    }
    return gained > WORTH_RESUMING * inputs * changed.size() ? earlier : this;
  }

  private static int[] deal(NodeTracker pod, Shuffle.Plan plan, Set<Integer> live) {
    int partitions = Collections.max(plan.dealtAs()) + 1;
    int[] dealt = Ownership.dealToPairs(partitions, pod.members(), pod.pairs(), live);
    // The other side of a join may reach only one partner, or have its shares cut otherwise.
    // Without multicast neither happens, unless the user has forced coding.
    Map<Integer, Integer> receivers = new HashMap<>();
    if (plan.joined().isPresent() && pod.hasMulticast() && !plan.partnersListen(pod)) {
      for (List<Integer> pair : pod.pairs()) {
        pair.forEach(node -> receivers.put(node, JoinedStages.workingPartner(pair, live)));
      }
    }
    return plan.dealtAs().stream()
        .mapToInt(partition -> receivers.getOrDefault(dealt[partition], dealt[partition]))
        .toArray();
  }

  /** Each node's partitions, ascending. */
  Map<Integer, List<Integer>> shares() {
    Map<Integer, List<Integer>> shares = new TreeMap<>();
    for (int partition = 0; partition < owners.size(); partition++) {
      shares.computeIfAbsent(owners.get(partition), key -> new ArrayList<>()).add(partition);
    }
    return shares;
  }
}
