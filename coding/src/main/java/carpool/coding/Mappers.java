package carpool.coding;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Chooses which holders map each chunk, when a stage runs at a lower r than its table was stored.
 *
 * <p>A group's units are equal when each set of mappers has data in proportion to the product of
 * its capacities, and nodes finish together when each has data in proportion to its own. For given
 * shares, the sum of load²/share is least when the loads follow the shares, so a local search
 * lowers that sum over the sets and the nodes at once.
 */
public final class Mappers {
  /** How much more an overloaded node counts than an overloaded set: it holds up the stage. */
  private static final double NODE_EMPHASIS = 8;

  private static final int MAX_PASSES = 20;

  /** A node, or a set of mappers, with the weight of the chunks given to it so far. */
  private static final class Account {
    double share;
    double load;

    double costOfAdding(double weight) {
      return (2 * load + weight) / share;
    }
  }

  private record Option(List<Integer> mappers, Account set, List<Account> nodes) {
    double costOfAdding(double weight) {
      double cost = set.costOfAdding(weight);
      for (Account node : nodes) {
        cost += NODE_EMPHASIS * node.costOfAdding(weight) / (nodes.size() * nodes.size());
      }
      return cost;
    }

    void add(double weight) {
      set.load += weight;
      nodes.forEach(node -> node.load += weight);
    }
  }

  private final Map<Integer, Double> capacity;
  private final Map<Integer, Account> nodes = new HashMap<>();
  private final Map<List<Integer>, Option> options = new LinkedHashMap<>();

  private Mappers(Map<Integer, Double> capacity) {
    this.capacity = capacity;
  }

  /**
   * For each chunk, {@code r} of its holders, or all if it has fewer; sorted. Deterministic.
   *
   * @param weights what each chunk costs to map: its rows or its bytes
   * @param capacity of every holder, by node
   */
  public static List<List<Integer>> choose(
      List<List<Integer>> liveHolders, long[] weights, int r, Map<Integer, Double> capacity) {
    if (r < 1 || liveHolders.size() != weights.length) {
      throw new IllegalArgumentException("needs r >= 1 and one weight for each chunk");
    }
    Mappers search = new Mappers(capacity);
    List<List<Option>> choices =
        liveHolders.stream().map(holders -> search.optionsAmong(holders, r)).toList();
    search.setShares(r);
    return improve(choices, weights).stream().map(Option::mappers).toList();
  }

  private List<Option> optionsAmong(List<Integer> holders, int r) {
    List<Integer> sorted = holders.stream().sorted().toList();
    return Subsets.of(sorted, Math.min(r, sorted.size())).stream()
        .map(mappers -> options.computeIfAbsent(mappers, this::newOption))
        .toList();
  }

  private Option newOption(List<Integer> mappers) {
    List<Account> accounts =
        mappers.stream().map(node -> nodes.computeIfAbsent(node, n -> new Account())).toList();
    return new Option(mappers, new Account(), accounts);
  }

  private void setShares(int r) {
    double nodeTotal = nodes.keySet().stream().sorted().mapToDouble(capacity::get).sum();
    nodes.forEach((node, account) -> account.share = capacity.get(node) / nodeTotal);
    // Smaller sets belong to chunks that have no choice, and would only distort the total.
    double setTotal =
        options.keySet().stream()
            .filter(mappers -> mappers.size() == r)
            .mapToDouble(mappers -> Layout.product(mappers, capacity))
            .sum();
    options.forEach(
        (mappers, option) -> option.set.share = Layout.product(mappers, capacity) / setTotal);
  }

  /** Places the heaviest chunks first, then moves one at a time until no move helps. */
  private static List<Option> improve(List<List<Option>> choices, long[] weights) {
    List<Integer> heaviestFirst =
        IntStream.range(0, weights.length).boxed().sorted(comparingLong(c -> -weights[c])).toList();
    List<Option> chosen = new ArrayList<>(choices.stream().map(some -> some.get(0)).toList());
    boolean moved = true;
    for (int pass = 0; pass < MAX_PASSES && moved; pass++) {
      moved = pass == 0;
      for (int chunk : heaviestFirst) {
        double weight = Math.max(1, weights[chunk]);
        Option before = chosen.get(chunk);
        if (pass > 0) {
          before.add(-weight);
        }
        Option best = cheapest(choices.get(chunk), before, weight);
        best.add(weight);
        chosen.set(chunk, best);
        moved |= best != before;
      }
    }
    return chosen;
  }

  private static Option cheapest(List<Option> choices, Option incumbent, double weight) {
    Option best = incumbent;
    double leastCost = incumbent.costOfAdding(weight);
    for (Option option : choices) {
      double cost = option.costOfAdding(weight);
      if (cost < leastCost) {
        best = option;
        leastCost = cost;
      }
    }
    return best;
  }
}
