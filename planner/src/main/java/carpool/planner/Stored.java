package carpool.planner;

import carpool.coding.Family;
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
  private final double lostGain;

  /** The share of a stage's bytes whose owners hold the chunk that they come from. */
  private final double ownShare;

  Stored(long bytes, Layout layout, Map<Integer, Double> keyShares, ChunkModel cut) {
    this.bytes = bytes;
    this.layout = layout;
    this.chunkBytes = cut.plannedBytes();
    this.chunks = cut.count();
    this.lostGain = cut.lostGain();
    this.heldShares = layout.heldShares();
    this.loads =
        IntStream.rangeClosed(1, layout.r())
            .mapToDouble(r -> layout.theoryLoad(r, keyShares))
            .toArray();
    this.ownShare =
        keyShares.entrySet().stream()
            .mapToDouble(it -> it.getValue() * heldShare(it.getKey()))
            .sum();
  }

  /** The values of r at which a stage can scan it. A third mapper would serve no pair. */
  IntStream codings() {
    return IntStream.rangeClosed(1, layout.r())
        .filter(r -> r != 3 || layout.family() != Family.MIRRORED);
  }

  /** How many owners a coded frame serves at the full r. */
  int ownersPerFrame() {
    return switch (layout.family()) {
      case COMPLETE -> layout.r();
      case GRID -> Math.max(2, layout.r() - 1);
      case MIRRORED -> 2;
    };
  }

  /** The closed-form load, by which a driver chooses r. */
  double load(int r) {
    return loads[r - 1];
  }

  /** The share of a stage's bytes that their owners have not mapped themselves. */
  double missedShare(int r) {
    boolean pairsMapAll = layout.family() == Family.MIRRORED && r >= 2;
    return 1 - ownShare * (pairsMapAll ? 1 : (double) r / layout.r());
  }

  /** What is sent, given that the batches are not all evenly filled. */
  double expectedLoad(int r) {
    return load(r) + (missedShare(r) - load(r)) * lostGain;
  }

  double heldShare(int node) {
    return heldShares.getOrDefault(node, 0.0);
  }
}
