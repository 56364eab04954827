package carpool.spark.sort;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;

/**
 * Orders row numbers by their key words.
 *
 * <p>The words' codes, end to end, are one long string of bits for each row. An <i>entry</i> is a
 * row's number under as many of those bits as fit in a non-negative long. Entries are sorted, and
 * every stretch that ties is refilled with the next bits and sorted again. Because the row number
 * is the least significant part of an entry, the sort is stable.
 */
public final class RadixSort {
  /** What {@link #sort} allocates: the entries, and as much again to move them. */
  static final int BYTES_PER_ROW = 2 * Long.BYTES;

  private static final int MAX_DIGIT_BITS = 11;
  private static final int MIN_RADIX_ROWS = 96;

  private final KeyWord[] words;
  private final int[] wordBits;
  private final int keyBits;
  private final IntBinaryOperator lastResort;
  private final int rowBits;
  private final int rowMask;
  private final long[] entries;
  private final long[] scratch;
  private final int[] counts = new int[1 << MAX_DIGIT_BITS];

  /**
   * Returns the numbers below {@code rows} in sorted order.
   *
   * @param lastResort orders rows whose words all tie; null if such rows are equal
   */
  public static long[] sort(int rows, List<KeyWord> words, IntBinaryOperator lastResort) {
    RadixSort sort = new RadixSort(rows, words, lastResort);
    Arrays.setAll(sort.entries, row -> row);
    sort.sortStretch(0, rows, 0);
    return sort.entries;
  }

  private RadixSort(int rows, List<KeyWord> allWords, IntBinaryOperator lastResort) {
    words = allWords.stream().filter(word -> word.codeBits() > 0).toArray(KeyWord[]::new);
    wordBits = Arrays.stream(words).mapToInt(KeyWord::codeBits).toArray();
    keyBits = Arrays.stream(wordBits).sum();
    this.lastResort = lastResort;
    rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows);
    rowMask = (1 << rowBits) - 1;
    entries = new long[rows];
    scratch = new long[rows];
  }

  /** Takes ascending row numbers that tie in their first {@code doneBits}, and orders them. */
  private void sortStretch(int from, int to, int doneBits) {
    if (doneBits == keyBits) {
      compareRows(from, to);
      return;
    }
    int bits = Math.min(keyBits - doneBits, Long.SIZE - 1 - rowBits);
    fill(from, to, doneBits, bits);
    sortEntries(from, to, bits);
    int start = from;
    while (start < to) {
      long key = entries[start] >>> rowBits;
      int end = start;
      while (end < to && entries[end] >>> rowBits == key) {
        entries[end++] &= rowMask;
      }
      if (end - start > 1) {
        sortStretch(start, end, doneBits + bits);
      }
      start = end;
    }
  }

  /** Puts {@code bits} of each row's key, after the first {@code doneBits}, above its number. */
  private void fill(int from, int to, int doneBits, int bits) {
    int wordStart = 0;
    for (int w = 0; w < words.length; w++) {
      int wordEnd = wordStart + wordBits[w];
      int end = Math.min(wordEnd, doneBits + bits);
      int count = end - Math.max(wordStart, doneBits);
      if (count > 0) {
        int target = rowBits + doneBits + bits - end;
        words[w].copyCodeBits(entries, from, to, rowMask, wordEnd - end, count, target);
      }
      wordStart = wordEnd;
    }
  }

  private void sortEntries(int from, int to, int bits) {
    if (to - from < MIN_RADIX_ROWS) {
      Arrays.sort(entries, from, to);
      return;
    }
    int sorted = from + 1;
    while (sorted < to && entries[sorted - 1] < entries[sorted]) {
      sorted++;
    }
    if (sorted == to) {
      return;
    }
    // More buckets than rows would cost more to count than to fill.
    int widest = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(to - from));
    int passes = (bits + widest - 1) / widest;
    int digitBits = (bits + passes - 1) / passes;
    long[] source = entries;
    long[] target = scratch;
    for (int shift = rowBits; shift < rowBits + bits; shift += digitBits) {
      distribute(source, target, from, to, shift, digitBits);
      long[] filled = target;
      target = source;
      source = filled;
    }
    if (source != entries) {
      System.arraycopy(source, from, entries, from, to - from);
    }
  }

  private void distribute(long[] source, long[] target, int from, int to, int shift, int bits) {
    int mask = (1 << bits) - 1;
    Arrays.fill(counts, 0, mask + 1, 0);
    for (int i = from; i < to; i++) {
      counts[(int) (source[i] >>> shift) & mask]++;
    }
    int next = from;
    for (int digit = 0; digit <= mask; digit++) {
      int count = counts[digit];
      counts[digit] = next;
      next += count;
    }
    for (int i = from; i < to; i++) {
      target[counts[(int) (source[i] >>> shift) & mask]++] = source[i];
    }
  }

  /** A merge sort, since the library's would box every row number outside the task's memory. */
  private void compareRows(int from, int to) {
    if (lastResort == null || to - from < 2) {
      return;
    }
    int middle = (from + to) >>> 1;
    compareRows(from, middle);
    compareRows(middle, to);
    if (inOrder(entries[middle - 1], entries[middle])) {
      return;
    }
    System.arraycopy(entries, from, scratch, from, middle - from);
    int left = from;
    int right = middle;
    for (int i = from; left < middle; i++) {
      boolean takeLeft = right == to || inOrder(scratch[left], entries[right]);
      entries[i] = takeLeft ? scratch[left++] : entries[right++];
    }
  }

  private boolean inOrder(long earlier, long later) {
    return lastResort.applyAsInt((int) earlier, (int) later) <= 0;
  }
}
