package carpool.coding;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Weighs a code's gain against what its batches cost. See journal/codes.md for the figures. */
final class LayoutChoice {
  /** Up to here a complete code is cheap whatever the table. It admits r=3 on 15 nodes. */
  private static final int FEW_COMPLETE_BATCHES = 500;

  /** Beyond that, a complete code beats the grid only with batches this large. */
  private static final long LARGE_BATCH_BYTES = 8L << 20;

  /** Up to here a grid keeps the r that was asked for. It admits r=4 on 30 nodes. */
  private static final int FEW_GRID_BATCHES = 5_000;

  /** Beyond that, a grid's batch must be this many times its control traffic. */
  private static final int LEAST_PAYLOAD_TO_CONTROL = 50;

  private final List<Member> members;
  private final long tableBytes;
  private final Map<Integer, String> hosts;

  /** With empty {@code hosts}, all members count as being on one host. */
  LayoutChoice(List<Member> members, long tableBytes, Map<Integer, String> hosts) {
    this.members = members;
    this.tableBytes = tableBytes;
    this.hosts = hosts;
  }

  Layout best(int r) {
    Layout complete = Layout.complete(members, r);
    boolean worthwhile = r <= 2 || fits(complete, FEW_COMPLETE_BATCHES, LARGE_BATCH_BYTES);
    if (worthwhile && enumerable(complete) && survivesLossOfAHost(complete)) {
      return complete;
    }
    Layout grid = Layout.grid(members, r);
    if (!survivesLossOfAHost(grid)) {
      grid = new Layout(Family.GRID, r, Lanes.dealAcrossHosts(members, r, hosts));
    }
    long leastBatchBytes = LEAST_PAYLOAD_TO_CONTROL * Chunking.controlBytes(members.size());
    if (enumerable(grid) && (r <= 2 || fits(grid, FEW_GRID_BATCHES, leastBatchBytes))) {
      return grid;
    }
    if (r <= 2) {
      throw new IllegalArgumentException(members.size() + " nodes are too many for one pod");
    }
    return best(r - 1);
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
