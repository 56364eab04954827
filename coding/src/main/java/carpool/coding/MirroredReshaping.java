package carpool.coding;

import carpool.coding.Reshaping.Chunk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves the chunks of a mirrored layout to other pairs, with few copies. A chunk stays with the
 * pairs that already have it, so a replacement is sent exactly what its predecessor held. Safe to
 * apply again to a change that was only partly carried out.
 */
public final class MirroredReshaping {
  private final Layout layout;
  private final List<Pair> pairs;
  private final PairIndex index;
  private final IntPredicate canTake;
  private final IntFunction<String> domains;

  /**
   * @param pairs of the layout that is wanted; two or more
   * @param canTake whether a node may be sent copies now
   * @param domains each node's failure domain
   */
  public MirroredReshaping(List<Pair> pairs, IntPredicate canTake, IntFunction<String> domains) {
    this.layout = Layout.mirrored(pairs);
    this.pairs = pairs;
    this.index = new PairIndex(pairs);
    this.canTake = canTake;
    this.domains = domains;
  }

  /**
   * Puts every chunk on two of the pairs. Where a partner cannot take a chunk now, one of the
   * chunk's present holders keeps it instead.
   *
   * @param successor of a node that is being replaced; any other node itself
   * @param growing pairs that are to take chunks from the others until they have their shares
   */
  public Reshaping apply(List<Chunk> chunks, IntUnaryOperator successor, List<Pair> growing) {
    // A pod that has yet to catch up on a chunk has no copy to move.
    List<Chunk> held = chunks.stream().filter(chunk -> !chunk.holders().isEmpty()).toList();
    Reshaping overPairs = new Reshaping(layout.overPairs(), assignBatches(held, successor));
    for (Pair pair : growing) {
      if (pair.nodes().stream().allMatch(canTake::test)) {
        Member member = overPairs.layout().members().get(pairs.indexOf(pair));
        overPairs = overPairs.with(member, this::domainOfPair).orElse(overPairs);
      }
    }
    Iterator<Chunk> batches = overPairs.chunks().iterator();
    List<Chunk> placed = new ArrayList<>();
    for (Chunk chunk : chunks) {
      placed.add(chunk.holders().isEmpty() ? chunk : onNodes(chunk, batches.next().holders()));
    }
    return new Reshaping(layout, placed);
  }

  /** The same chunks, with the positions of two pairs as their holders. */
  private List<Chunk> assignBatches(List<Chunk> chunks, IntUnaryOperator successor) {
    List<List<Integer>> holders =
        chunks.stream()
            .map(it -> it.holders().stream().map(successor::applyAsInt).toList())
            .toList();
    List<Chunk> assigned = new ArrayList<>();
    List<Integer> undecided = new ArrayList<>();
    Evenness evenness = new Evenness(layout.overPairs(), List.of());
    for (int i = 0; i < chunks.size(); i++) {
      Chunk chunk = new Chunk(index.pairsWithAnyOf(holders.get(i)), chunks.get(i).bytes());
      assigned.add(chunk);
      if (chunk.holders().size() == 2) {
        evenness.add(chunk.holders(), chunk.bytes());
      } else {
        undecided.add(i);
      }
    }
    undecided.sort(Comparator.comparingLong(i -> -chunks.get(i).bytes()));
    for (int i : undecided) {
      long bytes = chunks.get(i).bytes();
      List<Integer> batch =
          candidates(assigned.get(i).holders()).stream()
              .min(
                  Comparator.comparing((List<Integer> it) -> !spansDomains(it))
                      .thenComparingLong(it -> lacking(it, holders.get(i)))
                      .thenComparingDouble(it -> evenness.costOfAdding(it, bytes)))
              .orElseThrow();
      evenness.add(batch, bytes);
      assigned.set(i, new Chunk(batch, bytes));
    }
    return assigned;
  }

  /** The batches for a chunk that has holders in these pairs, which are not exactly two. */
  private List<List<Integer>> candidates(List<Integer> holding) {
    if (holding.size() > 2) {
      return Subsets.of(holding, 2);
    }
    List<Integer> others =
        IntStream.range(0, pairs.size()).boxed().filter(it -> !holding.contains(it)).toList();
    List<Integer> whole =
        others.stream()
            .filter(it -> pairs.get(it).nodes().stream().allMatch(canTake::test))
            .toList();
    int missing = 2 - holding.size();
    return Subsets.of(whole.size() < missing ? others : whole, missing).stream()
        .map(more -> Stream.concat(holding.stream(), more.stream()).sorted().toList())
        .toList();
  }

  private long lacking(List<Integer> batch, List<Integer> holders) {
    return layout.nodesOfLanes(batch).stream()
        .filter(node -> canTake.test(node) && !holders.contains(node))
        .count();
  }

  private Chunk onNodes(Chunk chunk, List<Integer> batch) {
    List<Integer> holders = new ArrayList<>(layout.nodesOfLanes(batch));
    holders.removeIf(node -> !canTake.test(node) && !chunk.holders().contains(node));
    List<Integer> others = new ArrayList<>(chunk.holders());
    others.removeAll(holders);
    others.sort(Comparator.comparing(node -> !canTake.test(node)));
    for (int other : others) {
      boolean addsDomain = !spans(holders) && spans(with(holders, other));
      if (holders.size() < Layout.MIRRORED_COPIES || addsDomain) {
        holders.add(other);
      }
    }
    return new Chunk(holders, chunk.bytes());
  }

  private static List<Integer> with(List<Integer> nodes, int node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }

  private boolean spansDomains(List<Integer> batch) {
    return spans(layout.nodesOfLanes(batch));
  }

  private boolean spans(List<Integer> nodes) {
    return nodes.stream().map(domains::apply).distinct().count() > 1;
  }

  /** A pair that spans two domains by itself is given a name that no other pair has. */
  private String domainOfPair(int position) {
    Pair pair = pairs.get(position);
    return spans(pair.nodes()) ? "pair " + position : domains.apply(pair.first().node());
  }
}
