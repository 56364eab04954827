package carpool.coding;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A placement of r copies of a table on some nodes, and the code that goes with it.
 *
 * @param lanes a grid's r lanes; a complete layout has one lane of all its members; a mirrored
 *     layout has a lane for each pair
 */
public record Layout(Family family, int r, List<List<Member>> lanes) {
  /** No layout with more batches is ever enumerated. It admits r=2 on 600 nodes. */
  public static final int MAX_BATCHES = 200_000;

  /** Even the grid at r=2 has too many batches for more. */
  public static final int MAX_MEMBERS = 2 * (int) Math.sqrt(MAX_BATCHES);

  /** The copies in a mirrored layout: both partners of two pairs. */
  public static final int MIRRORED_COPIES = 4;

  public Layout {
    lanes = lanes.stream().map(List::copyOf).toList();
    int nodes = lanes.stream().mapToInt(List::size).sum();
    requireEnoughNodes(nodes, r);
    boolean suitsFamily =
        switch (family) {
          case COMPLETE -> lanes.size() == 1;
          case GRID -> lanes.size() == r && !lanes.contains(List.of());
          case MIRRORED -> r == MIRRORED_COPIES && lanes.stream().allMatch(it -> it.size() == 2);
        };
    if (!suitsFamily) {
      throw new IllegalArgumentException("not the lanes of " + family + " at r=" + r);
    }
    if (lanes.stream().flatMap(List::stream).map(Member::node).distinct().count() < nodes) {
      throw new IllegalArgumentException("a node appears twice in " + lanes);
    }
  }

  public static Layout complete(List<Member> members, int r) {
    return new Layout(Family.COMPLETE, r, List.of(members));
  }

  public static Layout grid(List<Member> members, int r) {
    requireEnoughNodes(members.size(), r);
    return new Layout(Family.GRID, r, Lanes.deal(members, r));
  }

  /** Needs two pairs or more. */
  public static Layout mirrored(List<Pair> pairs) {
    return new Layout(Family.MIRRORED, MIRRORED_COPIES, pairs.stream().map(Pair::members).toList());
  }

  /**
   * The layout with the best gain whose batches stay worth their overhead. Its r is lower than the
   * one asked for (but not below 2) only where the members are too many for any code at that r.
   *
   * @throws IllegalArgumentException if there are fewer than r members, or too many for any code
   */
  public static Layout choose(List<Member> members, int r, long tableBytes) {
    return choose(members, r, tableBytes, Map.of());
  }

  /**
   * As {@link #choose(List, int, long)}, but where the members are on several hosts and r is at
   * least 2, no batch has all its holders on one.
   *
   * @param hosts the host of every member, by node
   */
  public static Layout choose(
      List<Member> members, int r, long tableBytes, Map<Integer, String> hosts) {
    requireEnoughNodes(members.size(), r);
    List<Pair> pairs = Pairing.of(members, List.of(node -> hosts.getOrDefault(node, "")));
    return new LayoutChoice(members, pairs, hosts, tableBytes).best(r);
  }

  /** All members, lane by lane. */
  public List<Member> members() {
    return lanes.stream().flatMap(List::stream).toList();
  }

  /** A mirrored layout's lanes. Other layouts have no pairs. */
  public List<Pair> pairs() {
    return family == Family.MIRRORED
        ? lanes.stream().map(lane -> new Pair(lane.get(0), lane.get(1))).toList()
        : List.of();
  }

  /**
   * The code that a mirrored layout runs: a complete layout at r=2 in which member i stands for
   * pair i, with the pair's capacity.
   */
  public Layout overPairs() {
    List<Pair> pairs = pairs();
    return complete(
        IntStream.range(0, pairs.size())
            .mapToObj(i -> new Member(i, pairs.get(i).capacity()))
            .toList(),
        2);
  }

  /** How many batches there are, without enumerating them. */
  public double batchCount() {
    return switch (family) {
      case COMPLETE -> Subsets.count(lanes.get(0).size(), r);
      case GRID -> lanes.stream().mapToDouble(List::size).reduce(1, (a, b) -> a * b);
      case MIRRORED -> Subsets.count(lanes.size(), 2);
    };
  }

  /** About the share of a shuffle's bytes that is in one unit, at the full r. */
  public double meanUnitShare() {
    if (family == Family.MIRRORED) {
      return overPairs().meanUnitShare();
    }
    int nodes = members().size();
    double units = mergesLanes(r) ? batchCount() * r : batchCount() * (nodes - r);
    return units == 0 ? 0 : (1 - (double) r / nodes) / units;
  }

  /**
   * Every batch, sized by the product of its holders' weights. The shares sum to 1.
   *
   * @throws IllegalStateException if there are more than {@link #MAX_BATCHES}
   */
  public List<Batch> batches() {
    if (batchCount() > MAX_BATCHES) {
      throw new IllegalStateException(String.format("%.0f batches are too many", batchCount()));
    }
    if (family == Family.MIRRORED) {
      return overPairs().batches().stream()
          .map(batch -> new Batch(nodesOfLanes(batch.holders()), batch.share()))
          .toList();
    }
    List<List<Integer>> nodes =
        lanes.stream().map(lane -> lane.stream().map(Member::node).toList()).toList();
    List<List<Integer>> holderSets =
        family == Family.COMPLETE ? Subsets.of(nodes.get(0), r) : Subsets.oneFromEach(nodes);
    Map<Integer, Double> weights =
        family == Family.COMPLETE ? byNode(CompleteWeights.solve(members(), r)) : heldShares();
    double total = holderSets.stream().mapToDouble(set -> product(set, weights)).sum();
    return holderSets.stream().map(set -> new Batch(set, product(set, weights) / total)).toList();
  }

  /** The share of the table that each node stores. The shares sum to r. */
  public Map<Integer, Double> heldShares() {
    if (family == Family.COMPLETE) {
      return byNode(CompleteWeights.heldShares(members(), r));
    }
    Map<Integer, Double> held = new HashMap<>();
    if (family == Family.MIRRORED) {
      overPairs()
          .heldShares()
          .forEach((pair, share) -> lanes.get(pair).forEach(it -> held.put(it.node(), share)));
      return held;
    }
    for (List<Member> lane : lanes) {
      double capacity = Member.totalCapacity(lane);
      lane.forEach(member -> held.put(member.node(), member.capacity() / capacity));
    }
    return held;
  }

  /**
   * The members of the group in which {@code owner} is sent its rows of a chunk that exactly {@code
   * mappers} have mapped. See {@link Group#serving}.
   *
   * @param owner not a mapper; it need not be a member of this layout
   */
  public List<Integer> group(List<Integer> mappers, int owner) {
    return Group.serving(owner, mappers, this::laneOf).members();
  }

  /**
   * The closed-form load, as a fraction of the intermediate bytes, when each chunk is mapped by
   * {@code r} of its holders, evenly, and nothing is padded.
   *
   * <p>In a mirrored layout one partner of each pair can do the pair's work, so every r from 2 up
   * gains 2, and it does not matter which partner a key share is listed under.
   *
   * @param keyShare the share of the intermediate bytes that each owner reduces
   */
  public double theoryLoad(int r, Map<Integer, Double> keyShare) {
    if (r < 1 || r > this.r) {
      throw new IllegalArgumentException("cannot map " + r + " of " + this.r + " copies");
    }
    Map<Integer, Double> held = heldShares();
    return keyShare.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .mapToDouble(owner -> owner.getValue() * costToServe(held.get(owner.getKey()), r))
        .sum();
  }

  /** Bytes sent for each byte that a node owns. {@code held} is null for a node outside. */
  private double costToServe(Double held, int mappers) {
    if (held == null) {
      return 1; // It knows nothing, so it can cancel nothing.
    }
    if (family == Family.MIRRORED && mappers >= 2) {
      return (1 - held) / 2;
    }
    double used = (double) mappers / r;
    if (!mergesLanes(mappers)) {
      return (1 - held * used) / mappers;
    }
    // Its own lane maps the share `used` of the table, and those groups are one member smaller.
    return used * (1 - held) / (mappers - 1) + (1 - used) / mappers;
  }

  private boolean mergesLanes(int mappers) {
    return family == Family.GRID && mappers >= 3;
  }

  /** The nodes of the lanes that have these positions. */
  List<Integer> nodesOfLanes(List<Integer> positions) {
    return positions.stream().flatMap(i -> lanes.get(i).stream()).map(Member::node).toList();
  }

  /** Counted from 1. Only a grid has lanes in this sense. */
  public int laneOf(int node) {
    for (int lane = 0; family == Family.GRID && lane < lanes.size(); lane++) {
      for (Member member : lanes.get(lane)) {
        if (member.node() == node) {
          return lane + 1;
        }
      }
    }
    return Group.NO_LANE;
  }

  private Map<Integer, Double> byNode(double[] valuesInMemberOrder) {
    Map<Integer, Double> values = new HashMap<>();
    List<Member> members = members();
    for (int k = 0; k < members.size(); k++) {
      values.put(members.get(k).node(), valuesInMemberOrder[k]);
    }
    return values;
  }

  static double product(List<Integer> nodes, Map<Integer, Double> weights) {
    double product = 1;
    for (int node : nodes) {
      product *= weights.get(node);
    }
    return product;
  }

  private static void requireEnoughNodes(int nodes, int r) {
    if (r < 1 || nodes < r) {
      throw new IllegalArgumentException("cannot place " + r + " copies on " + nodes + " nodes");
    }
  }
}
