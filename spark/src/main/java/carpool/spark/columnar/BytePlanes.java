package carpool.spark.columnar;

import static carpool.spark.columnar.Buffers.putWord;
import static carpool.spark.columnar.Buffers.word;

import java.util.Arrays;

/**
 * Four planes, which hold one half of each of some longs. Eight values are transposed at a time, by
 * swapping pairs of bytes and then single bytes between four words. The JIT does not vectorise a
 * loop that narrows longs to bytes.
 */
final class BytePlanes {
  static final int COUNT = Integer.BYTES;

  private static final long HALF = 0xffffffffL;
  private static final long PAIRS = 0x0000ffff0000ffffL;
  private static final long BYTES = 0x00ff00ff00ff00ffL;

  private final byte[][] planes = new byte[COUNT][0];

  /** Makes room for so many values. The contents are undefined. */
  void reserve(int count) {
    for (int i = 0; i < COUNT; i++) {
      planes[i] = Buffers.atLeast(planes[i], count);
    }
  }

  byte[] plane(int index) {
    return planes[index];
  }

  /** Fills the planes with the 32 bits from {@code shift} on, and returns the OR of those. */
  int split(long[] values, int count, int shift) {
    reserve(count);
    int whole = count & -Long.BYTES;
    int any = splitEights(values, whole, shift);
    for (int i = whole; i < count; i++) {
      int half = (int) (values[i] >>> shift);
      any |= half;
      for (int plane = 0; plane < COUNT; plane++) {
        planes[plane][i] = (byte) (half >>> plane * Byte.SIZE);
      }
    }
    return any;
  }

  private int splitEights(long[] values, int count, int shift) {
    byte[] p0 = planes[0], p1 = planes[1], p2 = planes[2], p3 = planes[3];
    long any = 0;
    for (int i = 0; i < count; i += Long.BYTES) {
      long a = values[i] >>> shift & HALF | values[i + 4] >>> shift << 32;
      long b = values[i + 1] >>> shift & HALF | values[i + 5] >>> shift << 32;
      long c = values[i + 2] >>> shift & HALF | values[i + 6] >>> shift << 32;
      long d = values[i + 3] >>> shift & HALF | values[i + 7] >>> shift << 32;
      any |= a | b | c | d;
      long ac = (a >>> 16 ^ c) & PAIRS;
      long bd = (b >>> 16 ^ d) & PAIRS;
      a ^= ac << 16;
      b ^= bd << 16;
      c ^= ac;
      d ^= bd;
      long ab = (a >>> 8 ^ b) & BYTES;
      long cd = (c >>> 8 ^ d) & BYTES;
      putWord(p0, i, a ^ ab << 8);
      putWord(p1, i, b ^ ab);
      putWord(p2, i, c ^ cd << 8);
      putWord(p3, i, d ^ cd);
    }
    return (int) (any | any >>> 32);
  }

  /**
   * The reverse, from the first {@code used} planes. A shift of 0 replaces the values, and one of
   * 32 adds their high halves.
   */
  void merge(int used, long[] values, int count, int shift) {
    for (int plane = used; plane < COUNT; plane++) {
      Arrays.fill(planes[plane], 0, count, (byte) 0);
    }
    long kept = shift == 0 ? 0 : HALF;
    int whole = count & -Long.BYTES;
    mergeEights(values, whole, shift, kept);
    for (int i = whole; i < count; i++) {
      values[i] &= kept;
      for (int plane = 0; plane < used; plane++) {
        values[i] |= (planes[plane][i] & 0xffL) << shift + plane * Byte.SIZE;
      }
    }
  }

  private void mergeEights(long[] values, int count, int shift, long kept) {
    byte[] p0 = planes[0], p1 = planes[1], p2 = planes[2], p3 = planes[3];
    for (int i = 0; i < count; i += Long.BYTES) {
      long a = word(p0, i);
      long b = word(p1, i);
      long c = word(p2, i);
      long d = word(p3, i);
      long ab = (a >>> 8 ^ b) & BYTES;
      long cd = (c >>> 8 ^ d) & BYTES;
      a ^= ab << 8;
      b ^= ab;
      c ^= cd << 8;
      d ^= cd;
      long ac = (a >>> 16 ^ c) & PAIRS;
      long bd = (b >>> 16 ^ d) & PAIRS;
      putHalves(values, i, a ^ ac << 16, shift, kept);
      putHalves(values, i + 1, b ^ bd << 16, shift, kept);
      putHalves(values, i + 2, c ^ ac, shift, kept);
      putHalves(values, i + 3, d ^ bd, shift, kept);
    }
  }

  private static void putHalves(long[] values, int at, long halves, int shift, long kept) {
    values[at] = values[at] & kept | (halves & HALF) << shift;
    values[at + 4] = values[at + 4] & kept | halves >>> 32 << shift;
  }
}
