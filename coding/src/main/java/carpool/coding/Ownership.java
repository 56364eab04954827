package carpool.coding;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Gives reduce partitions to owners, in proportion to capacity. Arrays map partition to node. */
public final class Ownership {
  /** In place of a node, where none qualifies. */
  public static final int NONE = -1;

  private Ownership() {}

  /**
   * Deals the partitions in turn, so that neighbours (adjacent ranges of a sort) go to different
   * nodes. A partition stays where it would be with all nodes live, unless that node is not.
   *
   * @throws IllegalArgumentException if no member is live
   */
  public static int[] deal(int partitions, List<Member> all, Set<Integer> live) {
    Rota everyone = new Rota(all);
    Rota heirs = new Rota(all.stream().filter(member -> live.contains(member.node())).toList());
    int[] owners = new int[partitions];
    for (int partition = 0; partition < partitions; partition++) {
      int first = everyone.next();
      owners[partition] = live.contains(first) ? first : heirs.next();
    }
    return owners;
  }

  /**
   * As {@link #deal}, but a mirrored pair counts as one node with twice the capacity of its smaller
   * partner. Partners take the pair's partitions in turn, and one that is not live leaves its turns
   * to the other. Without pairs this is the same as {@link #deal}.
   *
   * @param pairs a pair counts only if both of its nodes are in {@code all}
   */
  public static int[] dealToPairs(
      int partitions, List<Member> all, List<List<Integer>> pairs, Set<Integer> live) {
    Map<Integer, Member> unpaired = new LinkedHashMap<>();
    all.forEach(member -> unpaired.put(member.node(), member));
    // A pair goes by the name of its first node.
    List<Member> owners = new ArrayList<>();
    Map<Integer, List<Integer>> nodesByOwner = new HashMap<>();
    for (List<Integer> pair : pairs) {
      if (unpaired.keySet().containsAll(pair)) {
        double first = unpaired.remove(pair.get(0)).capacity();
        double second = unpaired.remove(pair.get(1)).capacity();
        owners.add(new Member(pair.get(0), 2 * Math.min(first, second)));
        nodesByOwner.put(pair.get(0), pair);
      }
    }
    owners.addAll(unpaired.values());
    unpaired.keySet().forEach(node -> nodesByOwner.put(node, List.of(node)));
    Set<Integer> liveOwners = new HashSet<>(nodesByOwner.keySet());
    liveOwners.removeIf(owner -> nodesByOwner.get(owner).stream().noneMatch(live::contains));

    int[] dealt = deal(partitions, owners, liveOwners);
    Map<Integer, Integer> turns = new HashMap<>();
    for (int partition = 0; partition < partitions; partition++) {
      List<Integer> nodes = nodesByOwner.get(dealt[partition]);
      int turn = turns.merge(dealt[partition], 1, Integer::sum) - 1;
      int next = nodes.get(turn % nodes.size());
      dealt[partition] = live.contains(next) ? next : nodes.get((turn + 1) % nodes.size());
    }
    return dealt;
  }

  /** Largest partition first, each to the node that would finish it soonest. */
  public static int[] bySize(long[] partitionBytes, List<Member> live) {
    Loads loads = new Loads(live);
    int[] owners = new int[partitionBytes.length];
    IntStream.range(0, owners.length)
        .boxed()
        .sorted(comparingLong(partition -> -partitionBytes[partition]))
        // An empty partition is still a task, so it counts a little.
        .forEachOrdered(p -> owners[p] = loads.give(partitionBytes[p] + 1.0, node -> true));
    return owners;
  }

  /**
   * A second owner for each partition, different from the first, or {@link #NONE}.
   *
   * @param mayPair takes the owner and then the candidate
   */
  public static int[] twins(
      int[] owners, List<Member> live, BiPredicate<Integer, Integer> mayPair) {
    return twinsBySize(owners, new long[owners.length], live, mayPair);
  }

  /** As {@link #twins}, with the largest partition first. */
  public static int[] twinsBySize(
      int[] owners, long[] bytes, List<Member> live, BiPredicate<Integer, Integer> mayPair) {
    Loads loads = new Loads(live);
    int[] twins = new int[owners.length];
    IntStream.range(0, owners.length)
        .boxed()
        .sorted(comparingLong(partition -> -bytes[partition]))
        .forEachOrdered(
            p ->
                twins[p] =
                    loads.give(
                        bytes[p] + 1.0,
                        node -> node != owners[p] && mayPair.test(owners[p], node)));
    return twins;
  }

  /**
   * As {@link #twins}, but a partition's twin depends on nothing but its owner. Stages that are cut
   * differently then agree.
   */
  public static int[] twinsByOwner(
      int[] owners, List<Member> live, BiPredicate<Integer, Integer> mayPair) {
    int[] nodes = live.stream().mapToInt(Member::node).toArray();
    long[] loads = live.stream().mapToLong(it -> Math.round(it.capacity() * 1e6)).toArray();
    int[] twins = twinsBySize(nodes, loads, live, mayPair);
    Map<Integer, Integer> byOwner = new HashMap<>();
    IntStream.range(0, nodes.length).forEach(k -> byOwner.put(nodes[k], twins[k]));
    return IntStream.of(owners).map(owner -> byOwner.getOrDefault(owner, NONE)).toArray();
  }

  private static List<Member> nonEmpty(List<Member> members) {
    if (members.isEmpty()) {
      throw new IllegalArgumentException("no live node can own a partition");
    }
    return members;
  }

  /** Smooth weighted round robin, as in nginx: a node's turns are spread out, not bunched. */
  private static final class Rota {
    private final List<Member> members;
    private final double totalCapacity;
    private final double[] credit;

    Rota(List<Member> members) {
      this.members = nonEmpty(members);
      totalCapacity = Member.totalCapacity(members);
      credit = new double[members.size()];
    }

    int next() {
      int richest = 0;
      for (int k = 0; k < credit.length; k++) {
        credit[k] += members.get(k).capacity();
        if (credit[k] > credit[richest]) {
          richest = k;
        }
      }
      credit[richest] -= totalCapacity;
      return members.get(richest).node();
    }
  }

  private static final class Loads {
    private final List<Member> members;
    private final double[] load;

    Loads(List<Member> members) {
      this.members = nonEmpty(members);
      load = new double[members.size()];
    }

    /** Adds the work to the eligible node that would finish it soonest, and returns that node. */
    int give(double work, IntPredicate eligible) {
      int best = NONE;
      double soonest = Double.POSITIVE_INFINITY;
      for (int k = 0; k < load.length; k++) {
        double finish = (load[k] + work) / members.get(k).capacity();
        if (finish < soonest && eligible.test(members.get(k).node())) {
          best = k;
          soonest = finish;
        }
      }
      if (best == NONE) {
        return NONE;
      }
      load[best] += work;
      return members.get(best).node();
    }
  }
}
