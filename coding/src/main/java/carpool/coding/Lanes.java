package carpool.coding;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Deals nodes into the lanes of a grid. */
final class Lanes {
  private Lanes() {}

  /** Lanes of nearly equal capacity, none empty if there are enough members. */
  static List<List<Member>> deal(List<Member> members, int lanes) {
    return balance(members, lanes, Member::capacity);
  }

  /**
   * Lanes such that every batch spans two hosts: the hosts form two sides, and a lane takes its
   * nodes from one side only. Needs two hosts, two lanes, and a member for each lane.
   */
  static List<List<Member>> dealAcrossHosts(
      List<Member> members, int lanes, Map<Integer, String> hosts) {
    Map<String, List<Member>> byHost =
        members.stream()
            .collect(
                Collectors.groupingBy(m -> hosts.get(m.node()), TreeMap::new, Collectors.toList()));
    List<List<Member>> sides =
        balance(List.copyOf(byHost.values()), 2, Member::totalCapacity).stream()
            .map(side -> side.stream().flatMap(List::stream).toList())
            .toList();
    List<Member> first = sides.get(0);
    List<Member> second = sides.get(1);
    long fair = Math.round(lanes * Member.totalCapacity(first) / Member.totalCapacity(members));
    int least = Math.max(1, lanes - second.size());
    int most = Math.min(lanes - 1, first.size());
    int firstLanes = (int) Math.max(least, Math.min(most, fair));
    List<List<Member>> dealt = new ArrayList<>(deal(first, firstLanes));
    dealt.addAll(deal(second, lanes - firstLanes));
    return dealt;
  }

  /** Largest first, each to the lightest pile. */
  private static <T> List<List<T>> balance(List<T> items, int count, ToDoubleFunction<T> size) {
    List<List<T>> piles = new ArrayList<>();
    for (int pile = 0; pile < count; pile++) {
      piles.add(new ArrayList<>());
    }
    for (T item : items.stream().sorted(comparingDouble(size).reversed()).toList()) {
      Collections.min(piles, comparingDouble(pile -> pile.stream().mapToDouble(size).sum()))
          .add(item);
    }
    return piles;
  }
}
