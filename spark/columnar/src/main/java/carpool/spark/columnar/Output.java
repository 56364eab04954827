package carpool.spark.columnar;

/** A block or a section that is being written. */
final class Output {
  private static final int MIN_BYTES = 256;

  private byte[] bytes;
  private int size;
  private long largestClaim;

  Output() {
    this(0);
  }

  Output(int expectedBytes) {
    bytes = new byte[Math.addExact(MIN_BYTES, expectedBytes)];
  }

  byte[] bytes() {
    return bytes;
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
    largestClaim = 0;
  }

  /** Makes room for the caller to write at {@link #size} and then {@link #advance}. */
  byte[] reserve(long length) {
    bytes = Buffers.extended(bytes, size + length);
    return bytes;
  }

  void advance(int length) {
    size += length;
  }

  void u8(int value) {
    reserve(1)[size++] = (byte) value;
  }

  /** Unsigned, seven bits a byte. */
  void varint(long value) {
    byte[] target = reserve(10);
    while ((value & ~0x7fL) != 0) {
      target[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    target[size++] = (byte) value;
  }

  void word(long value) {
    Buffers.putWord(reserve(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  void raw(byte[] source, int length) {
    System.arraycopy(source, 0, reserve(length), size, length);
    size += length;
  }

  /** Notes that the decoder will need a buffer of this size: see {@link Input#claim}. */
  void claim(long bufferBytes) {
    largestClaim = Math.max(largestClaim, bufferBytes);
  }

  /** Moves this section, padded to cover its claims, to the end of a block. */
  void drainSectionTo(Output block) {
    for (long least = BlockFormat.leastSectionBytes(largestClaim); size < least; ) {
      u8(0);
    }
    block.varint(size);
    block.raw(bytes, size);
    clear();
  }
}
