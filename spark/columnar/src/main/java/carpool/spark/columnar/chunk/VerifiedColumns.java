package carpool.spark.columnar.chunk;

import carpool.link.Digest;
import carpool.spark.columnar.chunk.ChunkFooter.Range;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Reads some columns of each group from a chunk's file, and checks them against its verified
 * footer. From the first group that is damaged there, it reads a whole, intact copy instead.
 */
final class VerifiedColumns implements GroupSource {
  /** Each read takes a native buffer of its size. */
  private static final int READ_SLICE_BYTES = 4 << 20;

  private final RandomAccessFile file;
  private final ChunkFooter footer;
  private final BitSet wanted = new BitSet();
  private final Supplier<InputStream> intactCopy;
  private GroupSource replacement;
  private int nextGroup;
  private long nextOffset;

  VerifiedColumns(
      RandomAccessFile file, ChunkFooter footer, int[] columns, Supplier<InputStream> intactCopy) {
    this.file = file;
    this.footer = footer;
    this.intactCopy = intactCopy;
    IntStream.of(columns).forEach(wanted::set);
    wanted.set(footer.width() - 1);
  }

  /** What it reads of an intact file. */
  long wantedBytes() {
    return footer.length()
        + footer.groups().stream()
            .flatMapToLong(group -> wanted.stream().mapToLong(i -> group.get(i).length()))
            .sum();
  }

  @Override
  public byte[][] next() throws IOException {
    if (replacement != null) {
      return replacement.next();
    }
    if (nextGroup == footer.groups().size()) {
      return null;
    }
    List<Range> ranges = footer.groups().get(nextGroup++);
    long start = nextOffset;
    nextOffset += ChunkFormat.groupHeaderBytes(ranges.size());
    nextOffset += ranges.stream().mapToLong(Range::length).sum();
    byte[][] group = readBackwards(ranges, nextOffset);
    if (group != null) {
      return group;
    }
    InputStream copy = intactCopy.get();
    replacement = new StreamedGroups(copy);
    copy.skipNBytes(start);
    return replacement.next();
  }

  /** Null if it is damaged. Of a reader that moved forwards, the kernel would read ahead. */
  private byte[][] readBackwards(List<Range> ranges, long end) {
    byte[][] group = new byte[ranges.size()][];
    long offset = end;
    for (int i = group.length - 1; i >= 0; i--) {
      Range range = ranges.get(i);
      offset -= range.length();
      if (wanted.get(i)) {
        group[i] = new byte[range.length()];
        if (!tryRead(offset, group[i]) || !Digest.of(group[i]).equals(range.digest())) {
          return null;
        }
      }
    }
    return group;
  }

  private boolean tryRead(long offset, byte[] bytes) {
    try {
      file.seek(offset);
      for (int at = 0; at < bytes.length; at += READ_SLICE_BYTES) {
        file.readFully(bytes, at, Math.min(READ_SLICE_BYTES, bytes.length - at));
      }
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      if (replacement != null) {
        replacement.close();
      }
    }
  }
}
