package carpool.spark.aggregate;

import java.util.Arrays;

/**
 * The strings and nested values in groups' buffers. Each has an array of its own that never
 * changes, so a view of a value outlives its replacement.
 */
public final class BufferBytes extends ByteStore {
  private static final int ARRAY_HEADER_BYTES = 16;

  /** Handle 0 means that a buffer has had no value yet. */
  private long[][] values = new long[16][];

  private int size = 1;
  private long valueBytes;

  /** Copies a value in place of the one at {@code handle}, and returns its handle. */
  public int replace(int handle, Object base, long offset, int length) {
    long[] value = new long[wordsFor(length)];
    copy(base, offset, length, value, 0);
    int target = handle;
    if (target == 0) {
      if (size == values.length) {
        values = Arrays.copyOf(values, Math.multiplyExact(2, size));
      }
      target = size++;
      valueBytes += ARRAY_HEADER_BYTES;
    } else {
      valueBytes -= (long) Long.BYTES * values[target].length;
    }
    values[target] = value;
    valueBytes += (long) Long.BYTES * value.length;
    return target;
  }

  long bytes() {
    return valueBytes + (long) Long.BYTES * values.length;
  }

  @Override
  long[] array(int handle) {
    return values[handle];
  }

  @Override
  int start(int handle) {
    return 0;
  }
}
