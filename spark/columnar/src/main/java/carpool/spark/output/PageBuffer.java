package carpool.spark.output;

import carpool.spark.columnar.Spans;
import carpool.spark.columnar.text.ShortCopies;
import java.util.Arrays;
import org.apache.spark.unsafe.Platform;

/** A page before compression, and the pieces that Parquet's encodings are made of. */
final class PageBuffer {
  /** The widest value that can be packed with one unaligned word. */
  private static final int MAX_PACKED_BITS = 56;

  private byte[] bytes = new byte[1024];
  private int size;

  byte[] bytes() {
    return bytes;
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  /** The lowest bytes of the value, little-endian. */
  void fixed(long value, int length) {
    reserve(length);
    putWord(size, value);
    size += length;
  }

  /** Overwrites four bytes that were written before. */
  void patchInt(int offset, int value) {
    Platform.putInt(bytes, (long) Platform.BYTE_ARRAY_OFFSET + offset, value);
  }

  void varint(long value) {
    reserve(10);
    while ((value & ~0x7fL) != 0) {
      bytes[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    bytes[size++] = (byte) value;
  }

  void zigzag(long value) {
    varint(value << 1 ^ value >> 63);
  }

  void span(byte[] source, long span) {
    int length = Spans.length(span);
    reserve(length);
    ShortCopies.append(source, Spans.offset(span), bytes, size, length);
    size += length;
  }

  /**
   * Packs values, lowest bit first, and pads with zeros up to {@code slots} values, which must be a
   * multiple of eight.
   */
  void packed(long[] values, int from, int to, int slots, int bits) {
    int length = slots / Byte.SIZE * bits;
    reserve(length);
    int at = size;
    size += length;
    long pending = 0;
    int filled = 0;
    for (int i = from; i < to; i++) {
      long value = values[i];
      int rest = bits;
      if (bits > MAX_PACKED_BITS) {
        pending |= (value & 0xff) << filled;
        bytes[at++] = (byte) pending;
        pending >>>= Byte.SIZE;
        value >>>= Byte.SIZE;
        rest -= Byte.SIZE;
      }
      pending |= value << filled;
      filled += rest;
      putWord(at, pending);
      at += filled >>> 3;
      pending >>>= filled & ~7;
      filled &= 7;
    }
    Arrays.fill(bytes, filled > 0 ? at + 1 : at, size, (byte) 0);
  }

  private void putWord(int offset, long word) {
    Platform.putLong(bytes, (long) Platform.BYTE_ARRAY_OFFSET + offset, word);
  }

  /** With a word to spare, for {@link #putWord}. */
  private void reserve(int length) {
    if (bytes.length - Long.BYTES - size < length) {
      int needed = Math.addExact(size + Long.BYTES, length);
      bytes = Arrays.copyOf(bytes, Math.max(needed, 2 * bytes.length));
    }
  }
}
