package carpool.spark.columnar.codebook;

import java.util.Arrays;

/**
 * A range coder with a window of 56 bits, which gives out three bytes at a time. A stream has no
 * header, and {@link RangeDecoder} reads it as if a window of zeros followed it. Not thread-safe.
 */
final class RangeEncoder {
  static final int WINDOW_BYTES = 7;
  static final long FULL_RANGE = 1L << 56;
  static final long MIN_RANGE = 1L << 32;
  static final int MAX_BITS = 24;

  private byte[] bytes = new byte[1 << 12];
  private int size;
  private long low;
  private long range;

  void start() {
    size = 0;
    low = 0;
    range = FULL_RANGE;
  }

  /** Writes a symbol that has {@code width} of the {@code 2^bits} parts, from {@code start} on. */
  void put(int start, int width, int bits) {
    long step = range >>> bits;
    low += step * start;
    range = step * width;
    if (range < MIN_RANGE) {
      shift();
    }
  }

  /** Writes the lowest {@code bits} of the value as they are. */
  void putBits(long value, int bits) {
    for (; bits > 0; bits -= MAX_BITS, value >>>= MAX_BITS) {
      int part = Math.min(bits, MAX_BITS);
      put((int) value & (1 << part) - 1, 1, part);
    }
  }

  /** Ends the stream with as few bytes as will do, and returns its length in {@link #bytes}. */
  int finish() {
    long mask = FULL_RANGE - 1;
    while ((low + mask & ~mask) >= low + range) {
      mask >>>= Byte.SIZE;
    }
    low = low + mask & ~mask;
    shift();
    for (int dropped = 0; dropped < 3 && bytes[size - 1] == 0; dropped++) {
      size--;
    }
    return size;
  }

  byte[] bytes() {
    return bytes;
  }

  private void shift() {
    if (low >= FULL_RANGE) {
      carry();
    }
    if (size + 3 > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * size);
    }
    bytes[size++] = (byte) (low >>> 48);
    bytes[size++] = (byte) (low >>> 40);
    bytes[size++] = (byte) (low >>> 32);
    low = (low & MIN_RANGE - 1) << MAX_BITS;
    range <<= MAX_BITS;
  }

  private void carry() {
    int at = size - 1;
    while (++bytes[at] == 0) {
      at--;
    }
  }
}
