package carpool.spark.aggregate;

import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * Values of any length, each named by an int, its <i>handle</i>. A value is stored as one long with
 * its length, and then its bytes, padded with zeros to whole longs. So values are hashed and
 * compared a word at a time.
 */
public abstract class ByteStore {
  abstract long[] array(int handle);

  /** The index in {@link #array} of the value's length. */
  abstract int start(int handle);

  final int length(int handle) {
    return (int) array(handle)[start(handle)];
  }

  /** Where the value's bytes begin in {@link #array}, as {@link Platform} counts. */
  final long offset(int handle) {
    return Platform.LONG_ARRAY_OFFSET + Long.BYTES * (start(handle) + 1L);
  }

  /** A view of the store's bytes. */
  public final UTF8String string(int handle) {
    return UTF8String.fromAddress(array(handle), offset(handle), length(handle));
  }

  /** A copy. */
  public final byte[] binary(int handle) {
    byte[] bytes = new byte[length(handle)];
    Platform.copyMemory(
        array(handle), offset(handle), bytes, Platform.BYTE_ARRAY_OFFSET, bytes.length);
    return bytes;
  }

  /** A view of a row with one field, which is how a nested value is stored. */
  public final UnsafeRow row(int handle) {
    UnsafeRow row = new UnsafeRow(1);
    row.pointTo(array(handle), offset(handle), length(handle));
    return row;
  }

  /** The longs that a value of so many bytes takes, with its length. */
  static int wordsFor(long length) {
    return (int) ((length + 2 * Long.BYTES - 1) >>> 3);
  }

  /** Reads no byte beyond the value. */
  static void copy(Object base, long offset, int length, long[] target, int start) {
    target[start] = length;
    int whole = length >>> 3;
    for (int i = 0; i < whole; i++) {
      target[start + 1 + i] = Platform.getLong(base, offset + (long) Long.BYTES * i);
    }
    int rest = length & 7;
    if (rest > 0) {
      target[start + 1 + whole] = lastBytes(base, offset + length, rest, whole > 0);
    }
  }

  /** The {@code count} bytes before {@code end}, as a little-endian word. */
  private static long lastBytes(Object base, long end, int count, boolean followsAWord) {
    if (followsAWord) {
      return Platform.getLong(base, end - Long.BYTES) >>> (Long.BYTES - count) * Byte.SIZE;
    }
    long first = end - count;
    if (count >= Integer.BYTES) {
      long high = Platform.getInt(base, end - Integer.BYTES) & 0xffffffffL;
      return Platform.getInt(base, first) & 0xffffffffL
          | high << (count - Integer.BYTES) * Byte.SIZE;
    }
    int middle = count >>> 1;
    return Platform.getByte(base, first) & 0xffL
        | (Platform.getByte(base, first + middle) & 0xffL) << middle * Byte.SIZE
        | (Platform.getByte(base, end - 1) & 0xffL) << (count - 1) * Byte.SIZE;
  }
}
