package carpool.spark.columnar.text;

import org.apache.spark.unsafe.Platform;

/**
 * Copies strings to the end of a buffer. A short one is copied as four whole words whatever its
 * length, so there is no branch to mispredict, and the cache misses of successive copies overlap.
 */
public final class ShortCopies {
  private static final int BLOCK_BYTES = 4 * Long.BYTES;
  private static final long BYTES = Platform.BYTE_ARRAY_OFFSET;

  private ShortCopies() {}

  /** As {@code System.arraycopy} between two arrays, but it may spoil what follows the copy. */
  public static void append(byte[] source, int from, byte[] target, int to, int length) {
    int room = source.length - BLOCK_BYTES - from | target.length - BLOCK_BYTES - to;
    if ((from | to | room | BLOCK_BYTES - length) < 0) {
      System.arraycopy(source, from, target, to, length);
    } else {
      copyBlock(source, BYTES + from, target, BYTES + to);
    }
  }

  /** The same from the bytes of an array of longs, which is where Spark keeps a join's table. */
  public static void append(long[] source, long from, byte[] target, int to, int length) {
    long address = Platform.LONG_ARRAY_OFFSET + from;
    long room =
        (long) source.length * Long.BYTES - BLOCK_BYTES - from | target.length - BLOCK_BYTES - to;
    if ((from | to | room | BLOCK_BYTES - length) < 0) {
      Platform.copyMemory(source, address, target, BYTES + to, length);
    } else {
      copyBlock(source, address, target, BYTES + to);
    }
  }

  private static void copyBlock(Object source, long from, byte[] target, long to) {
    for (int at = 0; at < BLOCK_BYTES; at += Long.BYTES) {
      Platform.putLong(target, to + at, Platform.getLong(source, from + at));
    }
  }
}
