package carpool.link;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Reads what {@link WireWriter} wrote, from bytes that may be corrupt. Bad input throws {@link
 * MalformedException} and nothing else, and a claimed length is never believed before the bytes are
 * there, so allocation stays in proportion to the input. Not thread-safe.
 */
public final class WireReader {
  private final byte[] buffer;
  private final int limit;
  private int position;

  public WireReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public WireReader(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    buffer = bytes;
    position = offset;
    limit = offset + length;
  }

  public int u8() {
    return buffer[advance(1)] & 0xFF;
  }

  /** Never negative. */
  public long varint() {
    long value = 0;
    for (int shift = 0; shift < 63; shift += 7) {
      int next = u8();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedException("a varint is longer than 63 bits");
  }

  /** Never negative. */
  public int varint32() {
    long value = varint();
    if (value > Integer.MAX_VALUE) {
      throw new MalformedException(value + " does not fit an int");
    }
    return (int) value;
  }

  public long int64() {
    long value = 0;
    for (int at = advance(Long.BYTES); at < position; at++) {
      value = value << 8 | buffer[at] & 0xFF;
    }
    return value;
  }

  public boolean bool() {
    int value = u8();
    if (value > 1) {
      throw new MalformedException(value + " is neither true nor false");
    }
    return value == 1;
  }

  public String string() {
    int length = varint32();
    return new String(buffer, advance(length), length, StandardCharsets.UTF_8);
  }

  public Digest digest() {
    return new Digest(int64(), int64());
  }

  public byte[] bytes() {
    return raw(varint32());
  }

  /** A copy of the next bytes. */
  public byte[] raw(int length) {
    int start = advance(length);
    return Arrays.copyOfRange(buffer, start, position);
  }

  /** Passes over bytes that the caller reads in place, from {@link #position}. */
  public void skip(int length) {
    advance(length);
  }

  public List<Integer> ints() {
    return list(WireReader::varint32);
  }

  /** An unmodifiable list. */
  public <T> List<T> list(Function<WireReader, T> readElement) {
    int count = varint32();
    if (count > remaining()) {
      throw new MalformedException(count + " elements cannot fit in " + remaining() + " bytes");
    }
    // Not presized: nested lists could each claim all that remains.
    List<T> elements = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      elements.add(readElement.apply(this));
    }
    return Collections.unmodifiableList(elements);
  }

  /** The index of the next byte in the whole array, whatever offset the reader started at. */
  public int position() {
    return position;
  }

  public int remaining() {
    return limit - position;
  }

  /** Checks that everything was read. */
  public void end() {
    if (remaining() != 0) {
      throw new MalformedException(remaining() + " bytes are left over");
    }
  }

  /** Consumes bytes and returns the index of the first. */
  private int advance(int length) {
    if (length < 0 || length > remaining()) {
      throw new MalformedException("wanted " + length + " bytes, but " + remaining() + " remain");
    }
    position += length;
    return position - length;
  }
}
