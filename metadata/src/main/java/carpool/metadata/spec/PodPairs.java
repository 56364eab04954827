package carpool.metadata.spec;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import carpool.coding.Member;
import carpool.coding.Pair;
import carpool.coding.Pairing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The pairs of one pod, and how they change when nodes join and leave. */
final class PodPairs {
  private final Map<Integer, NodeSpec> nodes = new HashMap<>();
  private final List<Pair> pairs = new ArrayList<>();
  private final Changes changes;

  /**
   * @param nodes the pod's
   * @param stored the pairs of all pods, as node ids
   */
  PodPairs(List<NodeSpec> nodes, List<List<Integer>> stored, Changes changes) {
    this.changes = changes;
    nodes.forEach(node -> this.nodes.put(node.id(), node));
    stored.stream()
        .filter(this.nodes.keySet()::containsAll)
        .forEach(pair -> pairs.add(new Pair(member(pair.get(0)), member(pair.get(1)))));
  }

  /** The stored form of every pod's pairs, after {@code change} and with all nodes paired. */
  static List<List<Integer>> ofAllPods(
      List<NodeSpec> nodes,
      List<List<Integer>> stored,
      Changes changes,
      Consumer<PodPairs> change) {
    List<List<Integer>> all = new ArrayList<>();
    for (List<NodeSpec> pod :
        nodes.stream().collect(groupingBy(NodeSpec::pod, TreeMap::new, toList())).values()) {
      PodPairs pairs = new PodPairs(pod, stored, changes);
      change.accept(pairs);
      pairs.completed().forEach(pair -> all.add(pair.nodes()));
    }
    return List.copyOf(all);
  }

  /** Takes a node out. Its replacement, if it has one, leaves its own pair and takes that place. */
  void remove(int leaver) {
    nodes.remove(leaver);
    Optional<Pair> vacated = pairs.stream().filter(pair -> pair.has(leaver)).findAny();
    if (vacated.isEmpty()) {
      return;
    }
    Optional<Integer> taker =
        changes
            .replacementOf(leaver)
            .filter(id -> !vacated.get().has(id))
            .filter(nodes::containsKey);
    if (taker.isPresent()) {
      pairs.removeIf(pair -> pair.has(taker.get()));
      pairs.set(pairs.indexOf(vacated.get()), vacated.get().replacing(leaver, member(taker.get())));
    } else {
      pairs.remove(vacated.get());
    }
  }

  /**
   * The pairs that remain, and then new ones of the nodes that have no partner. A node that waits
   * to replace another stays single, or pairs might be split and chunks moved only to be moved
   * back.
   */
  List<Pair> completed() {
    Set<Integer> taken = new HashSet<>();
    pairs.forEach(pair -> taken.addAll(pair.nodes()));
    nodes.keySet().forEach(node -> changes.replacementOf(node).ifPresent(taken::add));
    List<Member> single =
        nodes.values().stream()
            .filter(node -> !taken.contains(node.id()))
            .map(NodeSpec::member)
            .toList();
    return Pairing.extend(
        pairs,
        single,
        List.of(id -> Objects.toString(nodes.get(id).rack(), ""), id -> nodes.get(id).host()));
  }

  private Member member(int id) {
    return nodes.get(id).member();
  }
}
