package carpool.coding;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Weighs a code's gain against what its batches cost. See journal/codes.md for the figures. */
public final class LayoutChoice {
  /** Up to here a complete code is cheap whatever the table. It admits r=3 on 15 nodes. */
  private static final int FEW_COMPLETE_BATCHES = 500;

  /** Beyond that, a complete code beats the grid only with batches this large. */
  private static final long LARGE_BATCH_BYTES = 8L << 20;

  /** Up to here a grid keeps the r that was asked for. It admits r=4 on 30 nodes. */
  private static final int FEW_GRID_BATCHES = 5_000;

  /** Beyond that, a grid's batch must be this many times its control traffic. */
  private static final int MIN_PAYLOAD_TO_CONTROL = 50;

  private final List<Member> members;
  private final List<Pair> pairs;
  private final Map<Integer, String> hosts;
  private final long tableBytes;

  /**
   * @param pairs those that a mirrored layout may use. A partner need not be among the members.
   * @param hosts by node; if it is empty, all members count as being on one host
   */
  public LayoutChoice(
      List<Member> members, List<Pair> pairs, Map<Integer, String> hosts, long tableBytes) {
    this.members = members;
    this.pairs = pairs;
    this.hosts = hosts;
    this.tableBytes = tableBytes;
  }

  /**
   * The best layout with r copies, or with fewer (but two at least) if no code suits that r.
   *
   * @throws IllegalArgumentException if the members are too many for any code
   */
  public Layout best(int r) {
    return exactly(r)
        .or(() -> r > 2 ? Optional.of(best(r - 1)) : Optional.empty())
        .orElseThrow(
            () -> new IllegalArgumentException(members.size() + " nodes are too many for one pod"));
  }

  /** The best layout with r copies, unless every code has too many batches for this table. */
  public Optional<Layout> exactly(int r) {
    return of(Family.COMPLETE, r)
        .filter(it -> r <= 2 || fits(it, FEW_COMPLETE_BATCHES, LARGE_BATCH_BYTES))
        .filter(this::survivesLossOfAHost)
        .or(() -> of(Family.GRID, r).filter(it -> r <= 2 || it.batchCount() <= FEW_GRID_BATCHES))
        // A wider grid gains 3 at best, and sends the rows of a large output twice.
        .or(() -> of(Family.MIRRORED, r))
        .or(
            () ->
                of(Family.GRID, r).filter(it -> fits(it, FEW_GRID_BATCHES, leastGridBatchBytes())));
  }

  /** That family's layout, whatever it gains, unless it needs more nodes or too many batches. */
  public Optional<Layout> of(Family family, int r) {
    if (members.size() < r
        || family == Family.MIRRORED && (r != Layout.MIRRORED_COPIES || pairs.size() < 2)) {
      return Optional.empty();
    }
    Layout layout =
        switch (family) {
          case COMPLETE -> Layout.complete(members, r);
          case GRID -> grid(r);
          case MIRRORED -> Layout.mirrored(pairs);
        };
    return Optional.of(layout).filter(LayoutChoice::enumerable);
  }

  private Layout grid(int r) {
    Layout grid = Layout.grid(members, r);
    return survivesLossOfAHost(grid)
        ? grid
        : new Layout(Family.GRID, r, Lanes.dealAcrossHosts(members, r, hosts));
  }

  private long leastGridBatchBytes() {
    return MIN_PAYLOAD_TO_CONTROL * Chunking.controlBytes(members.size());
  }

  private boolean fits(Layout layout, int fewBatches, long leastBatchBytes) {
    return layout.batchCount() <= Math.max(fewBatches, tableBytes / leastBatchBytes);
  }

  private static boolean enumerable(Layout layout) {
    return layout.batchCount() <= Layout.MAX_BATCHES;
  }

  /** Also true where no layout could: with one copy, or one host. */
  private boolean survivesLossOfAHost(Layout layout) {
    if (layout.r() == 1 || hosts.isEmpty() || hostsOf(members).size() == 1) {
      return true;
    }
    if (layout.family() == Family.COMPLETE) {
      return members.stream()
          .collect(Collectors.groupingBy(m -> hosts.get(m.node()), Collectors.counting()))
          .values()
          .stream()
          .allMatch(nodes -> nodes < layout.r());
    }
    Set<String> inEveryLane = new HashSet<>(hostsOf(members));
    layout.lanes().forEach(lane -> inEveryLane.retainAll(hostsOf(lane)));
    return inEveryLane.isEmpty();
  }

  private Set<String> hostsOf(List<Member> some) {
    return some.stream().map(member -> hosts.get(member.node())).collect(Collectors.toSet());
  }
}
