package carpool.spark.columnar.chunk;

import carpool.link.Digest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The end of a chunk that is stored by column.
 *
 * @param groups for each, the range of every column and then that of the blocks' headers
 */
record ChunkFooter(byte[] hashState, List<List<Range>> groups) {
  /** "carpcol1". */
  private static final long MAGIC = 0x63617270636f6c31L;

  /** The footer's last bytes, which give its length. */
  private static final int TAIL_BYTES = 3 * Integer.BYTES + Long.BYTES;

  private static final int RANGE_BYTES = Integer.BYTES + Digest.BYTES;

  /** Bounds what a damaged tail can make a reader allocate. It suffices for 800,000 ranges. */
  private static final int MAX_BYTES = 16 << 20;

  record Range(int length, Digest digest) {}

  /** Empty unless the file ends with the footer of the chunk that has this digest. */
  static Optional<ChunkFooter> read(RandomAccessFile file, Digest digest) throws IOException {
    long size = file.length();
    if (size < TAIL_BYTES) {
      return Optional.empty();
    }
    ByteBuffer tail = ByteBuffer.wrap(readLast(file, size, TAIL_BYTES));
    int stateLength = tail.getInt();
    int width = tail.getInt();
    int groups = tail.getInt();
    if (tail.getLong() != MAGIC || stateLength < 0 || width < 1 || groups < 1) {
      return Optional.empty();
    }
    long length = length(stateLength, Math.min((long) width * groups, MAX_BYTES));
    if (length > Math.min(size, MAX_BYTES)) {
      return Optional.empty();
    }
    byte[] bytes = readLast(file, size, (int) length);
    ByteBuffer in = ByteBuffer.wrap(bytes).position(1);
    byte[] hashState = new byte[stateLength];
    in.get(hashState);
    // The tail is read twice, and only its second reading goes into the digest.
    boolean isVerified =
        in.slice(bytes.length - TAIL_BYTES, TAIL_BYTES).equals(tail.rewind())
            && Digest.resumed(hashState, bytes).filter(digest::equals).isPresent();
    return isVerified
        ? Optional.of(new ChunkFooter(hashState, readRanges(in, groups, width)))
        : Optional.empty();
  }

  private static long length(int stateLength, long ranges) {
    return 1L + stateLength + ranges * RANGE_BYTES + TAIL_BYTES;
  }

  private static byte[] readLast(RandomAccessFile file, long size, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(size - length);
    file.readFully(bytes);
    return bytes;
  }

  private static List<List<Range>> readRanges(ByteBuffer in, int groups, int width) {
    List<List<Range>> all = new ArrayList<>();
    for (int group = 0; group < groups; group++) {
      List<Range> ranges = new ArrayList<>();
      for (int i = 0; i < width; i++) {
        ranges.add(new Range(in.getInt(), new Digest(in.getLong(), in.getLong())));
      }
      all.add(ranges);
    }
    return all;
  }

  int width() {
    return groups.get(0).size();
  }

  int length() {
    return Math.toIntExact(length(hashState.length, (long) width() * groups.size()));
  }

  void writeTo(ByteBuffer out) {
    out.put((byte) ChunkFormat.FOOTER).put(hashState);
    for (List<Range> group : groups) {
      for (Range range : group) {
        out.putInt(range.length).putLong(range.digest.high()).putLong(range.digest.low());
      }
    }
    out.putInt(hashState.length).putInt(width()).putInt(groups.size()).putLong(MAGIC);
  }
}
