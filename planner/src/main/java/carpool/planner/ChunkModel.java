package carpool.planner;

import carpool.coding.Chunking;
import carpool.coding.Family;
import carpool.coding.LargeTables;
import carpool.coding.Layout;

/**
 * How a table would be cut into chunks.
 *
 * @param plannedBytes the size that {@code load} is told to cut by, or null if it is left to choose
 * @param lostGain the part of the code's gain that is lost because batches are unevenly filled: 1
 *     if a coded shuffle sends as much as an uncoded one
 */
record ChunkModel(Long plannedBytes, double count, double lostGain) {
  /** Four for each batch of 600 nodes in pairs. Drivers and daemons remember every chunk. */
  private static final int MAX_PLANNED_CHUNKS = 180_000;

  /** With more chunks than this in a batch, chance costs nothing that the model could tell. */
  private static final int AMPLE_CHUNKS_PER_BATCH = 16;

  static ChunkModel of(Layout layout, long tableBytes, int loaders) {
    if (!needsPlannedSize(layout, tableBytes, loaders)) {
      double count = Chunking.estimateCount(layout, tableBytes);
      // Exact for groups of three, if some batches have one chunk and the others none.
      double emptyBatches = Math.max(0, 1 - count / layout.batchCount());
      return new ChunkModel(null, count, emptyBatches * emptyBatches);
    }
    long bytes = LargeTables.chunkBytes(layout, tableBytes);
    long fewEnough = Math.min(LargeTables.MAX_CHUNK_BYTES, tableBytes / MAX_PLANNED_CHUNKS);
    return ofSize(
        layout, tableBytes, hasGroupsOfThree(layout) ? Math.max(bytes, fewEnough) : bytes);
  }

  /** Chunks of a given size fall to the batches by chance. */
  static ChunkModel ofSize(Layout layout, long tableBytes, long chunkBytes) {
    double count = Math.max(1, (double) tableBytes / chunkBytes);
    return new ChunkModel(
        chunkBytes,
        count,
        hasGroupsOfThree(layout) ? lostByChance(count / layout.batchCount()) : 0);
  }

  private static boolean hasGroupsOfThree(Layout layout) {
    return layout.family() == Family.MIRRORED || layout.r() <= 2;
  }

  /** Left to choose, each of many loads would give every batch a chunk of its own. */
  private static boolean needsPlannedSize(Layout layout, long tableBytes, int loaders) {
    return LargeTables.isLarge(tableBytes)
        && (loaders > 1
            || LargeTables.isLarge(layout, tableBytes)
            || Chunking.estimateCount(layout, tableBytes) > MAX_PLANNED_CHUNKS);
  }

  /**
   * For groups of three whose units have Poisson counts of chunks. A group sends half of its units'
   * sum, or its largest unit if that is more.
   */
  private static double lostByChance(double chunksPerBatch) {
    if (chunksPerBatch > AMPLE_CHUNKS_PER_BATCH) {
      return 0;
    }
    double[] chance = new double[3 * AMPLE_CHUNKS_PER_BATCH];
    chance[0] = Math.exp(-chunksPerBatch);
    for (int count = 1; count < chance.length; count++) {
      chance[count] = chance[count - 1] * chunksPerBatch / count;
    }
    double excess = 0;
    for (int largest = 1; largest < chance.length; largest++) {
      for (int second = 0; second < largest; second++) {
        for (int third = 0; second + third < largest; third++) {
          excess += chance[largest] * chance[second] * chance[third] * (largest - second - third);
        }
      }
    }
    // Any of the three may be the largest. It adds half its excess to a load of 1.5 units.
    return excess / chunksPerBatch;
  }
}
