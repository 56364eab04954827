package carpool.link;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/** Builds a message that {@link WireReader} reads back. Not thread-safe. */
public final class WireWriter {
  private byte[] buffer;
  private int size;

  public WireWriter() {
    this(64);
  }

  /** Saves copying where the size is roughly known. The writer still grows as needed. */
  public WireWriter(int expectedBytes) {
    buffer = new byte[expectedBytes];
  }

  /** How many bytes {@link #varint} writes for this value. */
  public static int varintBytes(long value) {
    return (63 - Long.numberOfLeadingZeros(value | 1)) / 7 + 1;
  }

  public WireWriter u8(int value) {
    if (value < 0 || value > 0xFF) {
      throw new IllegalArgumentException(value + " does not fit a byte");
    }
    makeRoom(1);
    buffer[size++] = (byte) value;
    return this;
  }

  /** Seven bits a byte, lowest first. The value must not be negative. */
  public WireWriter varint(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("a varint cannot be negative: " + value);
    }
    makeRoom(varintBytes(value));
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      buffer[size++] = (byte) (rest | 0x80);
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  /** Eight bytes, big-endian. */
  public WireWriter int64(long value) {
    makeRoom(Long.BYTES);
    for (int shift = 56; shift >= 0; shift -= 8) {
      buffer[size++] = (byte) (value >>> shift);
    }
    return this;
  }

  public WireWriter bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public WireWriter string(String value) {
    return bytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public WireWriter digest(Digest digest) {
    return int64(digest.high()).int64(digest.low());
  }

  /** The length, then the bytes. */
  public WireWriter bytes(byte[] bytes) {
    return varint(bytes.length).raw(bytes, 0, bytes.length);
  }

  /** The bytes alone: the reader must know how many there are. */
  public WireWriter raw(byte[] bytes, int offset, int length) {
    makeRoom(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** A list of varints. */
  public WireWriter ints(List<Integer> values) {
    return list(values, (out, value) -> out.varint(value));
  }

  /** The count, then the elements. Each element must write at least one byte. */
  public <T> WireWriter list(Collection<T> elements, BiConsumer<WireWriter, T> writeElement) {
    varint(elements.size());
    for (T element : elements) {
      writeElement.accept(this, element);
    }
    return this;
  }

  public int size() {
    return size;
  }

  /** What was written so far. Later writes never change the result. */
  public byte[] toBytes() {
    return size == buffer.length ? buffer : Arrays.copyOf(buffer, size);
  }

  private void makeRoom(int bytes) {
    if (bytes > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, bytes), 2 * buffer.length));
    }
  }
}
