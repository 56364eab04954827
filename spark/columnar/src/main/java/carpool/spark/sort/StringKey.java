package carpool.spark.sort;

import java.util.Arrays;
import org.apache.spark.unsafe.Platform;

/** One key's values as strings of bytes, for a {@link RadixSort}. A prefix comes first. */
public final class StringKey {
  /** A word has so many bytes of a string, and then how many are left, up to one more. */
  static final int WORD_BYTES = Long.BYTES - 1;

  private static final long SIGN_BITS = 0x8080808080808080L;

  private final long[][] spans;
  private final int pageShift;
  private final int rowMask;
  private final Text text;
  private final boolean isSigned;
  private final boolean isAscending;

  private StringKey(
      long[][] spans, int pageShift, Text text, boolean isSigned, boolean isAscending) {
    this.spans = spans;
    this.pageShift = pageShift;
    this.rowMask = (1 << pageShift) - 1;
    this.text = text;
    this.isSigned = isSigned;
    this.isAscending = isAscending;
  }

  /** SQL's order, in which bytes are unsigned, on a column of full pages. */
  static StringKey ofPages(long[][] spans, Text text, boolean isAscending) {
    return new StringKey(spans, Page.ROW_BITS, text, false, isAscending);
  }

  /** The ascending order of signed bytes, on spans of one buffer. */
  public static StringKey ofSignedBytes(long[] spans, byte[] buffer) {
    return new StringKey(new long[][] {spans}, Integer.SIZE - 1, Text.of(buffer), true, true);
  }

  private long span(int row) {
    return spans[row >>> pageShift][row & rowMask];
  }

  int length(int row) {
    return (int) span(row);
  }

  /** Each row's word after its first {@code skipped} bytes, which it must have. */
  void fetch(int[] rows, int from, int to, int skipped, long[] keys) {
    long byteFlip = isSigned ? SIGN_BITS : 0;
    long wordFlip = isAscending ? Long.MIN_VALUE : Long.MAX_VALUE;
    // In a loop of their own, the cache misses for the spans overlap.
    for (int i = from; i < to; i++) {
      keys[i] = span(rows[i]);
    }
    for (int i = from; i < to; i++) {
      long span = keys[i];
      int left = Math.min((int) span - skipped, Long.BYTES);
      long address = Platform.BYTE_ARRAY_OFFSET + (long) text.offset(span) + skipped;
      long bytes = Platform.getLong(text.slab(span), address) ^ byteFlip;
      long mask = (1L << Byte.SIZE * Math.min(left, WORD_BYTES)) - 1;
      keys[i] = (Long.reverseBytes(bytes & mask) | left) ^ wordFlip;
    }
  }

  /** How many bytes these rows all begin with, given that it is at least {@code skipped}. */
  int commonPrefix(int[] rows, int from, int to, int skipped) {
    long first = span(rows[from]);
    byte[] slab = text.slab(first);
    int start = text.offset(first) + skipped;
    int common = (int) first - skipped;
    for (int i = from + 1; i < to && common > 0; i++) {
      long other = span(rows[i]);
      int at = text.offset(other);
      int mismatch =
          other == first
              ? -1
              : Arrays.mismatch(
                  slab, start, start + common, text.slab(other), at + skipped, at + (int) other);
      common = mismatch < 0 ? common : mismatch;
    }
    return skipped + common;
  }

  int compare(int row, int otherRow) {
    long a = span(isAscending ? row : otherRow);
    long b = span(isAscending ? otherRow : row);
    int aStart = text.offset(a);
    int bStart = text.offset(b);
    int aEnd = aStart + (int) a;
    int bEnd = bStart + (int) b;
    return isSigned
        ? Arrays.compare(text.slab(a), aStart, aEnd, text.slab(b), bStart, bEnd)
        : Arrays.compareUnsigned(text.slab(a), aStart, aEnd, text.slab(b), bStart, bEnd);
  }
}
