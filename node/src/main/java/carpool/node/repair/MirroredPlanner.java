package carpool.node.repair;

import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.coding.MirroredReshaping;
import carpool.coding.Pair;
import carpool.coding.Reshaping;
import carpool.metadata.spec.PoolSpec;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;

/** Plans how the mirrored segments of a pod follow its pairs, after those have changed. */
final class MirroredPlanner {
  private final PoolSpec spec;
  private final List<Pair> podPairs;
  private final Set<Integer> willing;
  private final IntFunction<String> domains;

  /**
   * @param willing the nodes that may be sent copies now
   */
  MirroredPlanner(PoolSpec spec, int pod, Set<Integer> willing, IntFunction<String> domains) {
    this.spec = spec;
    this.podPairs = spec.pairsOf(pod);
    this.willing = willing;
    this.domains = domains;
  }

  /** The newcomer's pair gets its share. Nothing moves while the newcomer is the pod's spare. */
  Optional<Reshaping> with(Reshaping segment, int newcomer) {
    List<Pair> wanted = pairsFor(segment.layout(), Optional.of(newcomer));
    if (wanted.size() < 2 || isWaiting(newcomer)) {
      return Optional.empty();
    }
    List<Pair> before = segment.layout().pairs();
    return Optional.of(
        follow(segment, wanted, wanted.stream().filter(it -> !before.contains(it)).toList()));
  }

  /** Whether the node's pair cannot take its share now, because one of the two is down or full. */
  boolean isWaiting(int node) {
    return podPairs.stream().anyMatch(it -> it.has(node) && !willing.containsAll(it.nodes()));
  }

  /** Empty if the pod has fewer than two pairs left, so that the segment cannot stay mirrored. */
  Optional<Reshaping> withoutLeavers(Reshaping segment) {
    List<Pair> wanted = pairsFor(segment.layout(), Optional.empty());
    return Optional.of(wanted.size() < 2 ? podPairs : wanted)
        .filter(pairs -> pairs.size() >= 2)
        .map(pairs -> follow(segment, pairs, List.of()));
  }

  /** The same chunks under a complete layout, in which any holders are a batch. */
  Reshaping unmirrored(Reshaping segment, int leaver) {
    List<Member> members =
        segment.layout().members().stream()
            .filter(it -> it.node() == leaver || spec.has(it.node()))
            .toList();
    int copies = Math.min(members.size(), segment.layout().r());
    return new Reshaping(Layout.complete(members, copies), segment.chunks());
  }

  private Reshaping follow(Reshaping segment, List<Pair> pairs, List<Pair> growing) {
    return new MirroredReshaping(pairs, willing::contains, domains)
        .apply(segment.chunks(), this::successorOf, growing);
  }

  /** A pair that a segment was never given, because it was full or came later, stays out. */
  private List<Pair> pairsFor(Layout layout, Optional<Integer> newcomer) {
    Set<Integer> nodes = new HashSet<>(newcomer.stream().toList());
    layout.members().forEach(member -> nodes.add(successorOf(member.node())));
    return podPairs.stream().filter(it -> it.nodes().stream().anyMatch(nodes::contains)).toList();
  }

  private int successorOf(int node) {
    return spec.takesWork(node) ? node : spec.changes().replacementOf(node).orElse(node);
  }
}
