package carpool.planner;

import carpool.coding.Chunking;
import carpool.coding.LargeTables;
import carpool.coding.Layout;
import java.util.Map;
import java.util.stream.IntStream;

/** A table in one pod, and what its layout gives. */
final class Stored {
  final long bytes;
  final Layout layout;
  final double chunks;

  /** Null unless the table is large. */
  final Long chunkBytes;

  private final Map<Integer, Double> heldShares;
  private final double[] loads;

  Stored(long bytes, Layout layout, Map<Integer, Double> keyShares) {
    this.bytes = bytes;
    this.layout = layout;
    this.chunkBytes = LargeTables.isLarge(bytes) ? LargeTables.chunkBytes(layout, bytes) : null;
    this.chunks =
        chunkBytes == null ? Chunking.estimateCount(layout, bytes) : (double) bytes / chunkBytes;
    this.heldShares = layout.heldShares();
    this.loads =
        IntStream.rangeClosed(1, layout.r())
            .mapToDouble(r -> layout.theoryLoad(r, keyShares))
            .toArray();
  }

  double load(int r) {
    return loads[r - 1];
  }

  double heldShare(int node) {
    return heldShares.getOrDefault(node, 0.0);
  }
}
