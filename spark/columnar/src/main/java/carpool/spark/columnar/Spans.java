package carpool.spark.columnar;

import static carpool.spark.columnar.Buffers.word;

/**
 * A span is a stretch of some buffer as one long, in the same form as in Spark's unsafe rows. The
 * buffer must go on for {@link #SLACK} bytes after any span whose bytes are looked at.
 */
public final class Spans {
  public static final int SLACK = Buffers.SLACK;

  private static final long MIX = 0x9e3779b97f4a7c15L;

  private Spans() {}

  public static long span(int offset, int length) {
    return (long) offset << 32 | length;
  }

  public static int offset(long span) {
    return (int) (span >>> 32);
  }

  public static int length(long span) {
    return (int) span;
  }

  public static int end(long span) {
    return offset(span) + length(span);
  }

  /**
   * Returns the eight bytes after a span's first {@code skipped}, padded with zeros, as a signed
   * number that compares as those bytes do unsigned.
   *
   * @param flip the bits to invert in the bytes, but not in the padding
   */
  public static long sortKey(byte[] bytes, long span, int skipped, long flip) {
    int left = length(span) - skipped;
    if (left <= 0) {
      return Long.MIN_VALUE;
    }
    long word = word(bytes, offset(span) + skipped) ^ flip;
    return Long.reverseBytes(left < Long.BYTES ? firstBytes(word, left) : word) ^ Long.MIN_VALUE;
  }

  /** The same in every JVM, and best in its high bits. */
  public static long hash(byte[] bytes, long span) {
    int at = offset(span);
    int length = length(span);
    long hash = length;
    for (; length >= Long.BYTES; length -= Long.BYTES, at += Long.BYTES) {
      hash = (hash ^ word(bytes, at)) * MIX;
      hash ^= hash >>> 32;
    }
    hash = (hash ^ firstBytes(word(bytes, at), length)) * MIX;
    return (hash ^ hash >>> 32) * MIX;
  }

  /** Whether two spans hold equal bytes. */
  public static boolean same(byte[] bytes, long first, long second) {
    return same(bytes, first, bytes, second);
  }

  /** The same for spans of two buffers. */
  public static boolean same(byte[] bytes, long first, byte[] others, long second) {
    int length = length(first);
    if (length != length(second)) {
      return false;
    }
    int a = offset(first);
    int b = offset(second);
    for (; length >= Long.BYTES; length -= Long.BYTES, a += Long.BYTES, b += Long.BYTES) {
      if (word(bytes, a) != word(others, b)) {
        return false;
      }
    }
    return firstBytes(word(bytes, a) ^ word(others, b), length) == 0;
  }

  /** Drops what lies past a string's end, which is not always zero. */
  private static long firstBytes(long word, int count) {
    return word & ((1L << count * Byte.SIZE) - 1);
  }
}
