package carpool.spark.columnar;

import carpool.link.MalformedException;

/** A section that is being read. Nothing in it is trusted. */
public final class Input {
  private static final int MAX_BUFFER_BYTES = Integer.MAX_VALUE - 64;

  private final byte[] bytes;
  private final int length;
  private final int end;
  private int position;

  /** The array must have {@link Buffers#SLACK} past the section, if values are decoded. */
  public Input(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.length = length;
    this.position = offset;
    this.end = offset + length;
  }

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedException("damaged block: " + problem);
    }
  }

  public byte[] bytes() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  /** Consumes that many bytes, and says where in {@link #bytes} they start. */
  public int take(long count) {
    require(count >= 0 && count <= end - position, "a section ends early");
    int start = position;
    position += (int) count;
    return start;
  }

  public int u8() {
    return bytes[take(1)] & 0xff;
  }

  /** Consumes the next byte only if it has this value. */
  boolean skipIf(int value) {
    boolean found = position < end && bytes[position] == (byte) value;
    if (found) {
      position++;
    }
    return found;
  }

  public long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      require(shift < Long.SIZE, "a number is too long");
      int next = u8();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
  }

  /** Must be called before allocating by a size that came from the section. */
  void claim(long bufferBytes) {
    require(
        bufferBytes >= 0
            && bufferBytes <= MAX_BUFFER_BYTES
            && BlockFormat.leastSectionBytes(bufferBytes) <= length,
        "a section claims more than it can hold");
  }
}
