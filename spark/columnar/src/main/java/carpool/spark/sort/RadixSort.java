package carpool.spark.sort;

import java.util.Arrays;
import java.util.function.IntBinaryOperator;

/**
 * A stable order of row numbers, made one key at a time, most significant first. Each key sorts
 * only the <em>stretches</em> of rows that tie in all earlier keys, and looks only at the bits that
 * vary within a stretch.
 */
public final class RadixSort {
  /** The order, the keys, as much again to move them, and the flags. */
  static final int BYTES_PER_ROW = Integer.BYTES + 2 * Long.BYTES + 1;

  /** The arrays of a sort this small are kept for the next, since they are in the cache. */
  static final int MAX_REUSED_ROWS = 1 << 14;

  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_INSERTION_ROWS = 48;

  /** Sorting by this many more bits than a stretch's size has leaves few of its rows tied. */
  private static final int SPARE_BITS = 4;

  /** Strings that still tie after so many rounds are compared in pairs, which bounds the stack. */
  private static final int MAX_STRING_ROUNDS = 32;

  /** Strings that tie this far are likely to go on alike, so their common prefix is skipped. */
  private static final int LONG_PREFIX_BYTES = 3 * StringKey.WORD_BYTES;

  /** One key's values as numbers, which are sorted as signed ones. */
  @FunctionalInterface
  public interface NumberKey {
    /**
     * Sets {@code keys[i]} to the key of row {@code rows[i]}, from {@code from} up to {@code to}.
     */
    void fetch(int[] rows, int from, int to, long[] keys);
  }

  private final int size;
  private final int[] order;
  private final long[] keys;
  private long[] scratch;
  private int[] counts;

  /** Whether the row at each place ties with the one before. The last flag ends every stretch. */
  private final boolean[] tied;

  private int tiedCount;

  public RadixSort(int size) {
    this(size, new long[size], null);
  }

  /**
   * @param keys has room for {@code size} or more. So has {@code scratch}, unless it is null.
   */
  RadixSort(int size, long[] keys, long[] scratch) {
    this.size = size;
    this.keys = keys;
    this.scratch = scratch;
    order = new int[size];
    for (int row = 0; row < size; row++) {
      order[row] = row;
    }
    tied = new boolean[size + 1];
    tiedCount = Math.max(0, size - 1);
    Arrays.fill(tied, Math.min(1, size), size, true);
  }

  /** The rows' numbers, sorted by the keys so far. */
  public int[] order() {
    return order;
  }

  /** If not, no further key can change the order. */
  public boolean hasTies() {
    return tiedCount > 0;
  }

  public void by(NumberKey key) {
    boolean isOneStretch = tiedCount == size - 1;
    boolean fetchAll = !isOneStretch && tiedCount > size / 4;
    if (fetchAll) {
      fetchAll(key);
    }
    for (int from = nextStretch(0, size), to; from < size; from = nextStretch(to, size)) {
      to = endOfStretch(from);
      if (!fetchAll) {
        key.fetch(order, from, to, keys);
      }
      sortNumbers(key, from, to);
    }
  }

  /** Reads the keys in the rows' own order, and then picks them out while they are in the cache. */
  private void fetchAll(NumberKey key) {
    long[] byRow = scratch();
    int[] rows = new int[Math.min(size, Page.MAX_ROWS)];
    for (int start = 0; start < size; start += rows.length) {
      int count = Math.min(rows.length, size - start);
      for (int i = 0; i < count; i++) {
        rows[i] = start + i;
      }
      key.fetch(rows, 0, count, keys);
      System.arraycopy(keys, 0, byRow, start, count);
    }
    for (int i = 0; i < size; i++) {
      keys[i] = byRow[order[i]];
    }
  }

  public void by(StringKey key) {
    for (int from = nextStretch(0, size), to; from < size; from = nextStretch(to, size)) {
      to = endOfStretch(from);
      sortStrings(key, from, to, 0, 0);
    }
  }

  /** Sorts by a comparator of row numbers. */
  public void byComparing(IntBinaryOperator comparator) {
    for (int from = nextStretch(0, size), to; from < size; from = nextStretch(to, size)) {
      to = endOfStretch(from);
      sortByComparing(comparator, from, to);
    }
  }

  /** The start of the first stretch at or after {@code from}, or {@code limit} if there is none. */
  private int nextStretch(int from, int limit) {
    for (int i = from + 1; i < limit; i++) {
      if (tied[i]) {
        return i - 1;
      }
    }
    return limit;
  }

  private int endOfStretch(int from) {
    int end = from + 2;
    while (tied[end]) {
      end++;
    }
    return end;
  }

  private void sortNumbers(NumberKey key, int from, int to) {
    if (sortKeys(from, to)) {
      return;
    }
    for (int start = nextStretch(from, to), end; start < to; start = nextStretch(end, to)) {
      end = endOfStretch(start);
      key.fetch(order, start, end, keys);
      sortNumbers(key, start, end);
    }
  }

  /** The strings are equal in their first {@code skipped} bytes. */
  private void sortStrings(StringKey key, int from, int to, int skipped, int round) {
    if (round == MAX_STRING_ROUNDS) {
      sortByComparing(key::compare, from, to);
      return;
    }
    int depth = skipped < LONG_PREFIX_BYTES ? skipped : key.commonPrefix(order, from, to, skipped);
    key.fetch(order, from, to, depth, keys);
    boolean isExact = sortKeys(from, to);
    for (int start = nextStretch(from, to), end; start < to; start = nextStretch(end, to)) {
      end = endOfStretch(start);
      if (!isExact) {
        sortStrings(key, start, end, depth, round + 1);
      } else if (key.length(order[start]) - depth > StringKey.WORD_BYTES) {
        sortStrings(key, start, end, depth + StringKey.WORD_BYTES, round + 1);
      }
    }
  }

  /**
   * Sorts a stretch by its {@link #keys}, or by their leading bits, and marks what still ties.
   *
   * @return whether the rows that tie have equal keys
   */
  private boolean sortKeys(int from, int to) {
    boolean isExact = true;
    if (to - from <= MAX_INSERTION_ROWS) {
      insertionSort(from, to);
    } else if (!isSorted(from, to)) {
      isExact = radixSort(from, to);
    }
    int ties = 0;
    for (int i = from + 1; i < to; i++) {
      boolean isTied = keys[i] == keys[i - 1];
      tied[i] = isTied;
      ties += isTied ? 1 : 0;
    }
    tiedCount += ties - (to - from - 1);
    return isExact;
  }

  private void insertionSort(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      long key = keys[i];
      if (key < keys[i - 1]) {
        int row = order[i];
        int place = i;
        for (; place > from && keys[place - 1] > key; place--) {
          keys[place] = keys[place - 1];
          order[place] = order[place - 1];
        }
        keys[place] = key;
        order[place] = row;
      }
    }
  }

  private boolean isSorted(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      if (keys[i] < keys[i - 1]) {
        return false;
      }
    }
    return true;
  }

  /** Each key is cut to 32 bits at most, and moves in one long with its row's number. */
  private boolean radixSort(int from, int to) {
    long min = keys[from];
    long max = min;
    long varying = 0;
    for (int i = from; i < to; i++) {
      min = Math.min(min, keys[i]);
      max = Math.max(max, keys[i]);
      varying |= keys[i] ^ keys[from];
    }
    int constantLowBits = Long.numberOfTrailingZeros(varying);
    int width = bits(max - min) - constantLowBits;
    if (Long.bitCount(varying) + SPARE_BITS < width) {
      dropConstantBits(from, to, varying);
      return radixSort(from, to);
    }
    // More buckets than rows would cost more to count than to fill.
    int widestDigit = Math.min(MAX_DIGIT_BITS, bits(to - from));
    int usefulBits = Math.min(width, bits(to - from) + SPARE_BITS);
    int passes = (usefulBits + widestDigit - 1) / widestDigit;
    int bits = Math.min(Math.min(width, Integer.SIZE), passes * widestDigit);
    int shift = constantLowBits + width - bits;
    for (int i = from; i < to; i++) {
      keys[i] = keys[i] - min >>> shift << Integer.SIZE | order[i];
    }
    long[] entries = distribute(from, to, bits, (bits + passes - 1) / passes);
    for (int i = from; i < to; i++) {
      order[i] = (int) entries[i];
      keys[i] = entries[i] >>> Integer.SIZE;
    }
    return bits == width;
  }

  /** Packs the bits that vary, such as the low half of each digit in a string. */
  private void dropConstantBits(int from, int to, long varying) {
    long[] packed = scratch();
    Arrays.fill(packed, from, to, 0);
    int packedBits = 0;
    for (long left = varying; left != 0; ) {
      int low = Long.numberOfTrailingZeros(left);
      int length = Long.numberOfTrailingZeros(~(left >>> low));
      long mask = (1L << length) - 1 << low;
      int shift = low - packedBits;
      for (int i = from; i < to; i++) {
        packed[i] |= ((keys[i] ^ Long.MIN_VALUE) & mask) >>> shift;
      }
      packedBits += length;
      left &= ~mask;
    }
    System.arraycopy(packed, from, keys, from, to - from);
  }

  /** Sorts {@link #keys} by the low bits of their upper halves. Returns the array that has them. */
  private long[] distribute(int from, int to, int bits, int digitBits) {
    if (counts == null) {
      counts = new int[1 << MAX_DIGIT_BITS];
    }
    long[] source = keys;
    long[] target = scratch();
    for (int low = 0; low < bits; low += digitBits) {
      distribute(source, target, from, to, Integer.SIZE + low, (1 << digitBits) - 1);
      long[] filled = target;
      target = source;
      source = filled;
    }
    return source;
  }

  private void distribute(long[] source, long[] target, int from, int to, int shift, int mask) {
    int[] counts = this.counts;
    Arrays.fill(counts, 0, mask + 1, 0);
    for (int i = from; i < to; i++) {
      counts[(int) (source[i] >>> shift) & mask]++;
    }
    for (int digit = 0, next = from; digit <= mask; digit++) {
      int count = counts[digit];
      counts[digit] = next;
      next += count;
    }
    for (int i = from; i < to; i++) {
      target[counts[(int) (source[i] >>> shift) & mask]++] = source[i];
    }
  }

  private void sortByComparing(IntBinaryOperator comparator, int from, int to) {
    mergeSort(comparator, from, to);
    for (int i = from + 1; i < to; i++) {
      tied[i] = comparator.applyAsInt(order[i - 1], order[i]) == 0;
      tiedCount -= tied[i] ? 0 : 1;
    }
  }

  /** The library's would box every row number, outside the task's memory. */
  private void mergeSort(IntBinaryOperator comparator, int from, int to) {
    if (to - from < 2) {
      return;
    }
    int middle = from + to >>> 1;
    mergeSort(comparator, from, middle);
    mergeSort(comparator, middle, to);
    if (comparator.applyAsInt(order[middle - 1], order[middle]) <= 0) {
      return;
    }
    for (int i = from; i < middle; i++) {
      keys[i] = order[i];
    }
    for (int i = from, left = from, right = middle; left < middle; i++) {
      boolean takeLeft = right == to || comparator.applyAsInt((int) keys[left], order[right]) <= 0;
      order[i] = takeLeft ? (int) keys[left++] : order[right++];
    }
  }

  private long[] scratch() {
    if (scratch == null) {
      scratch = new long[size];
    }
    return scratch;
  }

  /** How many bits an unsigned value needs. */
  private static int bits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
