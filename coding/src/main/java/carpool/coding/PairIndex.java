package carpool.coding;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/** Finds the pairs that hold a chunk. A pair is named by its position in the list. */
public final class PairIndex {
  private final List<Pair> pairs;
  private final Map<Integer, Integer> positionByNode = new HashMap<>();

  public PairIndex(List<Pair> pairs) {
    this.pairs = List.copyOf(pairs);
    for (int position = 0; position < pairs.size(); position++) {
      for (int node : pairs.get(position).nodes()) {
        positionByNode.put(node, position);
      }
    }
  }

  /** The pairs of which at least one partner is among the holders, in ascending order. */
  public List<Integer> pairsWithAnyOf(List<Integer> holders) {
    return holders.stream()
        .map(positionByNode::get)
        .filter(Objects::nonNull)
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * The two pairs of a chunk's batch in ascending order, or fewer if its holders are not in two.
   * While a partner is away, a node of a third pair may hold the chunk for it. That pair is told
   * from the real one by its other partner, which is up but lacks the chunk.
   */
  public List<Integer> batchOf(List<Integer> holders, IntPredicate isUp) {
    return pairsWithAnyOf(holders).stream()
        .sorted(
            Comparator.comparingLong((Integer pair) -> lacking(pair, holders, isUp))
                .thenComparingLong(pair -> lacking(pair, holders, node -> true)))
        .limit(2)
        .sorted()
        .toList();
  }

  private long lacking(int pair, List<Integer> holders, IntPredicate counts) {
    return pairs.get(pair).nodes().stream()
        .filter(node -> counts.test(node) && !holders.contains(node))
        .count();
  }
}
