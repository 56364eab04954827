package carpool.coding;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some nodes that own keys by capacity, and the load that a shuffle among them comes to. */
record Pod(List<Member> members) {
  static final Pod DEFAULT = of(2, 10, 3);

  /** Small, mid and large nodes, with capacities 1, 2 and 4. */
  static Pod of(int small, int mid, int large) {
    return new Pod(
        IntStream.range(0, small + mid + large)
            .mapToObj(node -> new Member(node, node < small ? 1 : node < small + mid ? 2 : 4))
            .toList());
  }

  static Pod withCapacities(List<Integer> capacities) {
    return new Pod(
        IntStream.range(0, capacities.size())
            .mapToObj(node -> new Member(node, capacities.get(node)))
            .toList());
  }

  /** Each node's share of the capacity. */
  Map<Integer, Double> shares() {
    double total = Member.totalCapacity(members);
    return members.stream().collect(Collectors.toMap(Member::node, m -> m.capacity() / total));
  }

  double uncodedLoad() {
    return shares().values().stream().mapToDouble(share -> share * (1 - share)).sum();
  }

  /** The cuts as {@link Mappers} has them mapped r times. */
  List<Batch> mapped(List<Cut> cuts, int r) {
    long[] rows = cuts.stream().mapToLong(Cut::rows).toArray();
    double total = cuts.stream().mapToLong(Cut::rows).sum();
    List<List<Integer>> mappers =
        Mappers.choose(cuts.stream().map(Cut::holders).toList(), rows, r, shares());
    List<Batch> mapped = new ArrayList<>();
    for (int chunk = 0; chunk < rows.length; chunk++) {
      mapped.add(new Batch(mappers.get(chunk), rows[chunk] / total));
    }
    return mapped;
  }

  double gain(Layout layout, List<Batch> mapped) {
    return uncodedLoad() / computedLoad(layout, mapped, shares());
  }

  /** How much longer the busiest node maps than it would with a perfect balance. */
  double imbalance(List<Batch> mapped) {
    Map<Integer, Double> held = held(mapped);
    double copies = held.values().stream().mapToDouble(share -> share).sum();
    Map<Integer, Double> shares = shares();
    return held.keySet().stream()
        .mapToDouble(node -> held.get(node) / copies / shares.get(node))
        .max()
        .orElseThrow();
  }

  static Map<Integer, Double> held(List<Batch> batches) {
    Map<Integer, Double> held = new HashMap<>();
    batches.forEach(b -> b.holders().forEach(node -> held.merge(node, b.share(), Double::sum)));
    return held;
  }

  /** The sum of L over the groups, as a fraction of the intermediate bytes. */
  static double computedLoad(Layout layout, List<Batch> mapped, Map<Integer, Double> keyShare) {
    double bytes = 1e13;
    Map<List<Integer>, long[]> units = new HashMap<>();
    for (Batch batch : mapped) {
      for (int owner : keyShare.keySet()) {
        if (!batch.holders().contains(owner)) {
          List<Integer> group = layout.group(batch.holders(), owner);
          long[] sizes = units.computeIfAbsent(group, members -> new long[members.size()]);
          sizes[group.indexOf(owner)] += Math.round(bytes * batch.share() * keyShare.get(owner));
        }
      }
    }
    return units.values().stream().mapToLong(sizes -> Split.fit(sizes).length()).sum() / bytes;
  }
}
