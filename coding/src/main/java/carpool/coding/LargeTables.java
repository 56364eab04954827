package carpool.coding;

import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Cuts a table so large that it comes in many loads. Were each load to give every batch its share,
 * as {@link Chunking#cut} does, the chunks would number the loads times the batches. So chunks have
 * one size, which is chosen for the whole table, and batches get their shares only on average. See
 * journal/large-stages.md.
 */
public final class LargeTables {
  /** A loader holds several in memory. */
  public static final long MAX_CHUNK_BYTES = 512L << 20;

  public static final long MIN_CHUNK_BYTES = 1L << 20;

  /** Enough to keep a pod's cores evenly busy. */
  private static final int MIN_CHUNKS = 4096;

  private LargeTables() {}

  public static boolean isLarge(long tableBytes) {
    return tableBytes > MIN_CHUNKS * Chunking.MAX_CHUNK_BYTES;
  }

  /**
   * Whether a table with this layout is better cut here. A mirrored one is only if its chunks come
   * out larger than those of {@link MirroredChunking}, whose appends fill the batches in turn.
   */
  public static boolean isLarge(Layout layout, long tableBytes) {
    return isLarge(tableBytes)
        && (layout.family() != Family.MIRRORED
            || chunkBytes(layout, tableBytes) > Chunking.MAX_CHUNK_BYTES);
  }

  /**
   * The largest at which units are equal enough: with 8 chunks in each at r=2, 16 at r=3 and 32 at
   * r=4, chance adds about 2% to the load, or less.
   */
  public static long chunkBytes(Layout layout, long tableBytes) {
    if (layout.family() == Family.MIRRORED) {
      return chunkBytes(layout.overPairs(), tableBytes);
    }
    double unitBytes = tableBytes * layout.meanUnitShare() * layout.members().size();
    // With every chunk on every node, there are no units.
    double forUnits = unitBytes == 0 ? tableBytes : unitBytes / (2 << layout.r());
    long bytes = (long) Math.min(forUnits, tableBytes / MIN_CHUNKS);
    return Math.max(MIN_CHUNK_BYTES, Math.min(MAX_CHUNK_BYTES, bytes));
  }

  /**
   * One load's rows, in equal runs of at most about {@code chunkBytes}: none empty, together all.
   *
   * @param seed must differ from one load to the next, and between loads that run at once
   */
  public static List<Cut> cut(Layout layout, long rows, long bytes, long chunkBytes, long seed) {
    Random random = new Random(seed);
    List<Batch> chunks =
        Chunking.sample(layout.batches(), Math.toIntExact(bytes / chunkBytes + 1), random);
    Collections.shuffle(chunks, random);
    return Chunking.toRows(chunks, rows);
  }
}
