package carpool.spark.columnar;

import java.io.IOException;
import java.io.InputStream;

/** Takes a stream of blocks apart into sections, without reading those that are skipped. */
final class BlockStream {
  /** Enough for many tiny blocks at once, and little to waste on a column that is skipped. */
  private static final int READ_AHEAD_BYTES = 4096;

  private static final int MAX_VARINT_BYTES = 5;

  private byte[] buffer;
  private InputStream in;
  private int position;
  private int limit;

  BlockStream() {
    this(0);
  }

  /** With room from the start for a section of this size. */
  BlockStream(int sectionBytes) {
    buffer = Buffers.atLeast(new byte[0], Math.max(READ_AHEAD_BYTES, sectionBytes));
  }

  void reset(InputStream in) {
    this.in = in;
    position = 0;
    limit = 0;
  }

  boolean hasMore() throws IOException {
    return fill(1);
  }

  int u8() throws IOException {
    Input.require(fill(1), "it ends early");
    return buffer[position++] & 0xff;
  }

  long word() throws IOException {
    Input.require(fill(Long.BYTES), "it ends early");
    position += Long.BYTES;
    return Buffers.word(buffer, position - Long.BYTES);
  }

  int varint() throws IOException {
    long value = 0;
    for (int i = 0; ; i++) {
      int next = u8();
      value |= (long) (next & 0x7f) << 7 * i;
      Input.require(i < MAX_VARINT_BYTES && value <= Integer.MAX_VALUE, "a number is too large");
      if (next < 0x80) {
        return (int) value;
      }
    }
  }

  /** The next section, which lasts until the next call. */
  Input section() throws IOException {
    int length = varint();
    Input.require(fill(length), "it ends early");
    position += length;
    return new Input(buffer, position - length, length);
  }

  /** Appends the next section, with its length, as it is. */
  void copySection(Output out) throws IOException {
    int length = varint();
    Input.require(fill(length), "it ends early");
    out.varint(length);
    System.arraycopy(buffer, position, out.reserve(length), out.size(), length);
    out.advance(length);
    position += length;
  }

  void skipSection() throws IOException {
    int length = varint();
    int buffered = Math.min(length, limit - position);
    position += buffered;
    if (length > buffered) {
      // Files let us seek past their end, so the last byte is read to show that it is there.
      in.skipNBytes(length - buffered - 1);
      u8();
    }
  }

  /** Buffers that many bytes, if there are. The buffer grows only as they really arrive. */
  private boolean fill(int wanted) throws IOException {
    if (limit - position >= wanted) {
      return true;
    }
    System.arraycopy(buffer, position, buffer, 0, limit - position);
    limit -= position;
    position = 0;
    while (limit < wanted) {
      buffer = Buffers.extended(buffer, limit + 1L);
      int room = buffer.length - Buffers.SLACK - limit;
      int read = in.read(buffer, limit, Math.min(room, Math.max(wanted - limit, READ_AHEAD_BYTES)));
      if (read < 0) {
        return false;
      }
      limit += read;
    }
    return true;
  }
}
