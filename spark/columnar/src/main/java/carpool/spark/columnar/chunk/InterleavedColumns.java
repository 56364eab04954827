package carpool.spark.columnar.chunk;

import carpool.spark.columnar.Input;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** A chunk's groups as the blocks that they came from. An unread column's sections are empty. */
final class InterleavedColumns extends InputStream {
  private static final byte[] EMPTY_SECTION = {0};

  private final GroupSource groups;
  private boolean hasEnded;

  /** Of the current group: each column, or null if it was not read, and then the headers. */
  private Input[] ranges;

  /** The range that has the next part of a block. */
  private int nextRange;

  private byte[] part;
  private int position;
  private int limit;

  InterleavedColumns(GroupSource groups) {
    this.groups = groups;
  }

  @Override
  public int read() throws IOException {
    return hasMore() ? part[position++] & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (!hasMore()) {
      return length == 0 ? 0 : -1;
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(part, position, target, offset, count);
    position += count;
    return count;
  }

  @Override
  public long skip(long length) throws IOException {
    int count = length > 0 && hasMore() ? (int) Math.min(length, limit - position) : 0;
    position += count;
    return count;
  }

  /** A task may read many chunks before it closes any, so the end frees all that this holds. */
  @Override
  public void close() throws IOException {
    hasEnded = true;
    ranges = null;
    part = null;
    position = limit;
    groups.close();
  }

  private boolean hasMore() throws IOException {
    while (position == limit && !hasEnded) {
      if (ranges == null || (isAtHeaders() && ranges[nextRange].remaining() == 0)) {
        readGroup();
      } else {
        takePart();
      }
    }
    return position < limit;
  }

  private boolean isAtHeaders() {
    return nextRange == ranges.length - 1;
  }

  private void readGroup() throws IOException {
    ranges = null;
    part = null;
    byte[][] group = groups.next();
    if (group == null) {
      close();
      return;
    }
    ranges = new Input[group.length];
    Arrays.setAll(ranges, i -> group[i] == null ? null : new Input(group[i], 0, group[i].length));
    nextRange = ranges.length - 1;
  }

  private void takePart() {
    Input in = ranges[nextRange] != null ? ranges[nextRange] : new Input(EMPTY_SECTION, 0, 1);
    int start = in.position();
    if (!isAtHeaders()) {
      in.take(in.varint());
      nextRange++;
    } else if (ChunkFormat.skipBlockHeader(in)) {
      nextRange = 0;
    }
    part = in.bytes();
    position = start;
    limit = in.position();
  }
}
