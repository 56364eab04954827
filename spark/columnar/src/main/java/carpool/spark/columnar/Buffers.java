package carpool.spark.columnar;

import java.util.Arrays;
import org.apache.spark.unsafe.Platform;

/**
 * Reusable arrays, and word access to them. Words go through {@link Platform} because every JIT
 * tier compiles it to one instruction, and executors spend much of a short night warming up.
 */
final class Buffers {
  /** Byte buffers have this much room past their contents, so loops may move whole words. */
  static final int SLACK = 8;

  private static final int MAX_LENGTH = Integer.MAX_VALUE - 64;

  /** A larger buffer grows by less, or a few bytes after a huge value would cost as much again. */
  private static final int MAX_DOUBLED_LENGTH = 8 << 20;

  private static final long BASE = Platform.BYTE_ARRAY_OFFSET;

  private Buffers() {}

  /** The buffer itself if it is large enough, else a new one. The contents are undefined. */
  static byte[] atLeast(byte[] buffer, int length) {
    return buffer.length - SLACK >= length
        ? buffer
        : new byte[grown(buffer.length, (long) length + SLACK)];
  }

  static long[] atLeast(long[] buffer, int length) {
    return buffer.length >= length ? buffer : new long[grown(buffer.length, length)];
  }

  static int[] atLeast(int[] buffer, int length) {
    return buffer.length >= length ? buffer : new int[grown(buffer.length, length)];
  }

  /** Like {@link #atLeast(byte[], int)}, but keeps the contents. */
  static byte[] extended(byte[] buffer, long length) {
    return buffer.length - SLACK >= length
        ? buffer
        : Arrays.copyOf(buffer, grown(buffer.length, length + SLACK));
  }

  private static int grown(int current, long needed) {
    long step = Math.min(current, Math.max(MAX_DOUBLED_LENGTH, current / 4));
    return Math.toIntExact(Math.max(needed, Math.min(current + step, MAX_LENGTH)));
  }

  /** Little-endian, and not bounds-checked: the caller vouches for all eight bytes. */
  static long word(byte[] buffer, int offset) {
    return Platform.getLong(buffer, BASE + offset);
  }

  static void putWord(byte[] buffer, int offset, long word) {
    Platform.putLong(buffer, BASE + offset, word);
  }

  static int getInt(byte[] buffer, int offset) {
    return Platform.getInt(buffer, BASE + offset);
  }

  static void putInt(byte[] buffer, int offset, int value) {
    Platform.putInt(buffer, BASE + offset, value);
  }

  /** Quick for short strings. It may overwrite the {@link #SLACK} bytes after the copy. */
  static void copy(byte[] source, int from, byte[] target, int to, int length) {
    if (length > 2 * Long.BYTES) {
      System.arraycopy(source, from, target, to, length);
    } else if (length > 0) {
      int second = Math.max(0, length - Long.BYTES);
      putWord(target, to, word(source, from));
      putWord(target, to + second, word(source, from + second));
    }
  }

  /** How many bits an unsigned value needs. */
  static int bits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
