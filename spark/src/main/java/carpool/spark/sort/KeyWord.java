package carpool.spark.sort;

import java.util.Arrays;

/**
 * 64 bits of every row's sort key, ordered as signed numbers.
 *
 * <p>It learns which bits can decide a comparison, so that the sort looks at no others. A word that
 * is the same in all rows, like the null flag of a column without nulls, takes no memory.
 */
public final class KeyWord {
  private static final int BLOCK_SHIFT = 11;
  static final int BLOCK_ROWS = 1 << BLOCK_SHIFT;

  /** All ones for a descending key: the complement reverses the order. */
  private final long flip;

  /** A missing block stands for rows that all hold {@link #first}. */
  private long[][] blocks = new long[1][];

  private int blocksAllocated;
  private boolean empty = true;
  private long first;
  private long min;
  private long max;
  private long varyingBits;

  public KeyWord(boolean ascending) {
    flip = ascending ? 0 : -1;
  }

  /** Rows that are never set tie with each other. */
  public void set(int row, long word) {
    long value = word ^ flip;
    if (empty) {
      empty = false;
      first = min = max = value;
    }
    if (value != first) {
      min = Math.min(min, value);
      max = Math.max(max, value);
      varyingBits |= value ^ first;
      blockOf(row)[row & (BLOCK_ROWS - 1)] = value;
    }
  }

  private long[] blockOf(int row) {
    int index = row >>> BLOCK_SHIFT;
    if (index >= blocks.length) {
      blocks = Arrays.copyOf(blocks, 2 * index);
    }
    if (blocks[index] == null) {
      blocks[index] = new long[BLOCK_ROWS];
      Arrays.fill(blocks[index], first);
      blocksAllocated++;
    }
    return blocks[index];
  }

  /** The width of this word's codes: its distance from the minimum, less constant low bits. */
  int codeBits() {
    return Long.SIZE - Long.numberOfLeadingZeros((max - min) >>> constantLowBits());
  }

  private int constantLowBits() {
    return Long.numberOfTrailingZeros(varyingBits);
  }

  /**
   * Copies {@code count} bits of each row's code, from bit {@code source} up, to bit {@code target}
   * of its entry. The row's number is in the bits of the entry that {@code rowMask} selects.
   */
  void copyCodeBits(
      long[] entries, int from, int to, int rowMask, int source, int count, int target) {
    int shift = constantLowBits() + source;
    long mask = (1L << count) - 1;
    for (int i = from; i < to; i++) {
      entries[i] |= ((get((int) entries[i] & rowMask) - min) >>> shift & mask) << target;
    }
  }

  private long get(int row) {
    int index = row >>> BLOCK_SHIFT;
    long[] block = index < blocks.length ? blocks[index] : null;
    return block == null ? first : block[row & (BLOCK_ROWS - 1)];
  }

  long bytes() {
    return (long) blocksAllocated * BLOCK_ROWS * Long.BYTES;
  }
}
