package carpool.spark.columnar;

import org.apache.spark.unsafe.Platform;

/**
 * Copies strings to the end of a buffer. A short one is copied as four whole words whatever its
 * length, so there is no branch to mispredict, and the cache misses of successive copies overlap.
 */
public final class ShortCopies {
  private static final int BLOCK_BYTES = 4 * Long.BYTES;

  private ShortCopies() {}

  /** As {@code System.arraycopy} between two arrays, but it may spoil what follows the copy. */
  public static void append(byte[] source, int from, byte[] target, int to, int length) {
    int room = source.length - BLOCK_BYTES - from | target.length - BLOCK_BYTES - to;
    if ((from | to | room | BLOCK_BYTES - length) < 0) {
      System.arraycopy(source, from, target, to, length);
    } else {
      copyTwoWords(source, from, target, to);
      copyTwoWords(source, from + 2 * Long.BYTES, target, to + 2 * Long.BYTES);
    }
  }

  private static void copyTwoWords(byte[] source, long from, byte[] target, long to) {
    long start = Platform.BYTE_ARRAY_OFFSET;
    long second = start + Long.BYTES;
    Platform.putLong(target, start + to, Platform.getLong(source, start + from));
    Platform.putLong(target, second + to, Platform.getLong(source, second + from));
  }
}
