package carpool.shuffle.coordinator;

import carpool.coding.Member;
import carpool.shuffle.health.NodeTracker;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Chooses the same nodes for stages whose partitions are read together, although the stages start
 * at different times and at different r. Otherwise one side of a join would be sent a second time.
 * They all share one instance, and use it on the loop.
 */
public final class JoinedStages {
  /** The members that were available when the first of the stages asked. */
  private Set<Integer> availableAtFirst;

  /**
   * The nodes that may own partitions. One that has come back since the first stage was dealt is
   * left out, because that stage's partitions have gone to others, unless that would leave most of
   * the pod idle.
   */
  Set<Integer> live(NodeTracker pod) {
    Set<Integer> available = nodesOf(pod.availableMembers());
    if (available.isEmpty()) {
      return nodesOf(pod.members());
    } else if (availableAtFirst == null) {
      availableAtFirst = Set.copyOf(available);
    }
    if (2 * available.stream().filter(availableAtFirst::contains).count() >= available.size()) {
      available.retainAll(availableAtFirst);
    }
    return available;
  }

  /** The partner that receives for its pair where only one of the two can. */
  static int workingPartner(List<Integer> pair, Set<Integer> live) {
    return pair.stream().filter(live::contains).findFirst().orElse(pair.get(0));
  }

  private static Set<Integer> nodesOf(List<Member> members) {
    return new HashSet<>(members.stream().map(Member::node).toList());
  }
}
