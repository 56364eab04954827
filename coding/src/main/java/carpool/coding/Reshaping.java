package carpool.coding;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A layout and where its chunks are, and how both change when a node comes or goes. Only the copies
 * of that node move, and each chunk stays in a batch of the code wherever one is within reach. Safe
 * to apply again to a change that was only partly carried out.
 */
public record Reshaping(Layout layout, List<Chunk> chunks) {
  private static final int PASSES = 3;

  /** Drawn at random for each move: comparing all would take time in the square of their number. */
  private static final int CHUNKS_COMPARED = 100;

  public record Chunk(List<Integer> holders, long bytes) {
    public Chunk {
      holders = holders.stream().sorted().toList();
    }

    private Chunk moved(int from, int to) {
      return new Chunk(
          holders.stream().map(node -> node == from ? to : node).distinct().toList(), bytes);
    }

    private Chunk lacking(int node) {
      return new Chunk(holders.stream().filter(holder -> holder != node).toList(), bytes);
    }
  }

  private record Offer(int chunk, Chunk moved, double cost) {}

  /**
   * A node that is not in the layout takes the leaver's very place, which leaves the code as it
   * was. Failing that, each of its chunks goes to the member that keeps the batches most even. A
   * chunk that no node can take just has one holder less.
   *
   * @param takers the nodes that may be given chunks, in order of preference as that successor
   * @param hosts by node. A chunk that spans two hosts goes on doing so, if it can.
   */
  public Reshaping without(int leaver, List<Integer> takers, IntFunction<String> hosts) {
    Optional<Integer> successor =
        takers.stream().filter(node -> isMember(leaver) && !isMember(node)).findFirst();
    Layout next = successor.map(node -> substituted(leaver, node)).orElseGet(() -> shrunk(leaver));
    List<Chunk> placed = new ArrayList<>(chunks);
    Evenness evenness = new Evenness(next, chunks);
    List<Integer> heaviestFirst =
        IntStream.range(0, chunks.size())
            .filter(i -> chunks.get(i).holders.contains(leaver))
            .boxed()
            .sorted(Comparator.comparingLong(i -> -chunks.get(i).bytes))
            .toList();
    for (int pass = 0; pass < PASSES; pass++) {
      for (int i : heaviestFirst) {
        Chunk chunk = chunks.get(i);
        evenness.add(placed.get(i).holders, -chunk.bytes);
        Chunk best =
            takers.stream()
                .filter(node -> !chunk.holders.contains(node))
                .map(node -> chunk.moved(leaver, node))
                .min(
                    Comparator.comparing((Chunk moved) -> !spansHosts(moved, hosts))
                        .thenComparing(m -> successor.filter(m.holders::contains).isEmpty())
                        .thenComparingDouble(m -> evenness.costOfAdding(m.holders, m.bytes)))
                .orElse(chunk.lacking(leaver));
        placed.set(i, best);
        evenness.add(best.holders, chunk.bytes);
      }
    }
    return new Reshaping(next, placed);
  }

  /**
   * The newcomer takes its share of the copies, each from the holder that keeps the batches most
   * even. Empty if that would make too many batches.
   */
  public Optional<Reshaping> with(Member newcomer, IntFunction<String> hosts) {
    Layout next = isMember(newcomer.node()) ? layout : grown(newcomer, hosts);
    if (next.batchCount() > Layout.MAX_BATCHES) {
      return Optional.empty();
    }
    int node = newcomer.node();
    Evenness evenness = new Evenness(next, chunks);
    double shareBytes = evenness.shareOf(node) * totalBytes();
    List<Chunk> placed = new ArrayList<>(chunks);
    List<Integer> movable =
        IntStream.range(0, chunks.size())
            .filter(i -> offer(i, node, evenness, hosts).isPresent())
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Random random = new Random(node);
    while (!movable.isEmpty()) {
      Offer best =
          random
              .ints(CHUNKS_COMPARED, 0, movable.size())
              .mapToObj(i -> offer(movable.get(i), node, evenness, hosts).orElseThrow())
              .min(Comparator.comparingDouble(Offer::cost))
              .orElseThrow();
      if (evenness.bytesOf(node) + best.moved.bytes / 2.0 > shareBytes) {
        break;
      }
      movable.remove(Collections.binarySearch(movable, best.chunk));
      evenness.add(placed.set(best.chunk, best.moved).holders, -best.moved.bytes);
      evenness.add(best.moved.holders, best.moved.bytes);
    }
    return Optional.of(new Reshaping(next, placed));
  }

  /**
   * The computed load of a shuffle at the layout's r, as a share of its bytes, if keys are even and
   * owned by capacity. It takes a step for each batch and owner.
   */
  public double load(List<Member> owners) {
    Map<List<Integer>, Long> batches =
        chunks.stream()
            .collect(Collectors.groupingBy(Chunk::holders, Collectors.summingLong(Chunk::bytes)));
    double capacity = Member.totalCapacity(owners);
    Map<List<Integer>, long[]> units = new HashMap<>();
    batches.forEach(
        (holders, bytes) -> {
          for (Member owner : owners) {
            if (!holders.contains(owner.node())) {
              List<Integer> group = layout.group(holders, owner.node());
              units
                      .computeIfAbsent(group, members -> new long[members.size()])[
                      group.indexOf(owner.node())] +=
                  Math.round(bytes * owner.capacity() / capacity);
            }
          }
        });
    return units.values().stream().mapToDouble(sizes -> Split.fit(sizes).length()).sum()
        / Math.max(1, totalBytes());
  }

  public boolean isMember(int node) {
    return layout.members().stream().anyMatch(member -> member.node() == node);
  }

  private long totalBytes() {
    return chunks.stream().mapToLong(Chunk::bytes).sum();
  }

  private Optional<Offer> offer(
      int index, int taker, Evenness evenness, IntFunction<String> hosts) {
    Chunk chunk = chunks.get(index);
    double relief = evenness.costOfAdding(chunk.holders, -chunk.bytes);
    return chunk.holders.stream()
        .filter(giver -> !chunk.holders.contains(taker))
        .map(giver -> chunk.moved(giver, taker))
        .filter(moved -> evenness.isBatch(moved.holders))
        .filter(moved -> spansHosts(moved, hosts) || !spansHosts(chunk, hosts))
        .map(m -> new Offer(index, m, evenness.costOfAdding(m.holders, m.bytes) - relief))
        .min(Comparator.comparingDouble(Offer::cost));
  }

  private static boolean spansHosts(Chunk chunk, IntFunction<String> hosts) {
    return chunk.holders.stream().map(hosts::apply).distinct().count() > 1;
  }

  /** The successor inherits the capacity too, since the batches were sized by it. */
  private Layout substituted(int leaver, int successor) {
    return new Layout(
        layout.family(),
        layout.r(),
        layout.lanes().stream()
            .map(
                lane ->
                    lane.stream()
                        .map(m -> m.node() == leaver ? new Member(successor, m.capacity()) : m)
                        .toList())
            .toList());
  }

  /** A grid that loses a whole lane becomes complete if it can: there any holders are a batch. */
  private Layout shrunk(int leaver) {
    List<List<Member>> lanes =
        layout.lanes().stream()
            .map(lane -> lane.stream().filter(member -> member.node() != leaver).toList())
            .filter(lane -> !lane.isEmpty())
            .toList();
    List<Member> members = lanes.stream().flatMap(List::stream).toList();
    if (layout.family() == Family.GRID && lanes.size() == layout.r()) {
      return new Layout(Family.GRID, layout.r(), lanes);
    }
    Layout complete = Layout.complete(members, Math.min(layout.r(), members.size()));
    return complete.batchCount() <= Layout.MAX_BATCHES
        ? complete
        : new Layout(Family.GRID, lanes.size(), lanes);
  }

  /** Into the lightest lane, of those that have its host if any has. */
  private Layout grown(Member newcomer, IntFunction<String> hosts) {
    String host = hosts.apply(newcomer.node());
    List<List<Member>> lanes = new ArrayList<>();
    layout.lanes().forEach(lane -> lanes.add(new ArrayList<>(lane)));
    Collections.min(
            lanes,
            Comparator.comparing(
                    (List<Member> lane) ->
                        lane.stream().noneMatch(member -> hosts.apply(member.node()).equals(host)))
                .thenComparingDouble(Member::totalCapacity))
        .add(newcomer);
    return new Layout(layout.family(), layout.r(), lanes);
  }
}
