package carpool.spark.aggregate;

import java.util.Arrays;

/**
 * Rows that wait for their groups to be looked up. Generated code writes each row's record at
 * {@link #end}, where all words are zero.
 */
public final class RowBatch {
  static final int ROWS = 512;

  /** Wide rows come in smaller batches, so that they and their groups stay in the cache. */
  private static final int CACHED_WORDS = 32 << 10;

  private static final int MIN_ROWS = 16;

  public final long[] rows;
  public final BatchBytes bytes = new BatchBytes();

  /** Each row's group, once that has been looked up. */
  public final int[] groups = new int[ROWS];

  public int end;

  final int rowWords;

  /** Scratch space for the hash tables. */
  final int[] hashes = new int[ROWS];

  private int size;

  RowBatch(RecordLayout layout) {
    rowWords = layout.rowWords();
    int fitting = CACHED_WORDS / (rowWords + layout.groupWords());
    rows = new long[Math.max(MIN_ROWS, Math.min(ROWS, fitting)) * rowWords];
  }

  /** Takes in the record at {@link #end}, and says whether the batch is now full. */
  boolean endRow() {
    end += rowWords;
    size++;
    return end == rows.length || bytes.isFull();
  }

  /** Forgets what has been written at {@link #end}. */
  void dropRow() {
    Arrays.fill(rows, end, end + rowWords, 0);
  }

  public int size() {
    return size;
  }

  void clear() {
    Arrays.fill(rows, 0, end, 0);
    bytes.clear();
    end = size = 0;
  }
}
