package carpool.spark.columnar.chunk;

import carpool.link.Digest;
import carpool.spark.columnar.Input;
import carpool.spark.columnar.chunk.ChunkFooter.Range;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Lays a chunk's blocks out for storage. */
public final class ChunkWriter {
  /** A smaller chunk is read whole as quickly as in parts, and would feel the footer's size. */
  private static final int MIN_BYTES = 128 << 10;

  /** A reader holds one group in memory. Its columns must be long enough to be worth a seek. */
  private static final int GROUP_BYTES = 32 << 20;

  /** Only a huge row makes a larger block, and its reader has no room for a copy in a group. */
  private static final int MAX_BLOCK_BYTES = 34 << 20;

  /** Some bytes of the chunk that are consecutive in an array. */
  private record Part(byte[] bytes, int offset, int length) {}

  private final int fields;
  private final List<Part> parts = new ArrayList<>();
  private final List<List<Range>> groups = new ArrayList<>();
  private int largestBlockBytes;

  private ChunkWriter(int fields) {
    this.fields = fields;
  }

  /** The chunk that holds the first {@code length} bytes, which are blocks of so many fields. */
  public static byte[] layOut(byte[] blocks, int length, int fields) {
    return layOut(blocks, length, fields, GROUP_BYTES);
  }

  static byte[] layOut(byte[] blocks, int length, int fields, int groupBytes) {
    if (fields < 2 || length < MIN_BYTES) {
      return Arrays.copyOf(blocks, length);
    }
    ChunkWriter writer = new ChunkWriter(fields);
    for (Input in = new Input(blocks, 0, length); in.remaining() > 0; ) {
      writer.addGroup(writer.takeBlocks(in, groupBytes));
    }
    return writer.largestBlockBytes > MAX_BLOCK_BYTES
        ? Arrays.copyOf(blocks, length)
        : writer.finish();
  }

  /** The parts of each range of a group, which ends with the block that fills it. */
  private List<List<Part>> takeBlocks(Input in, int groupBytes) {
    List<List<Part>> ranges =
        Stream.<List<Part>>generate(ArrayList::new).limit(fields + 1).toList();
    for (int first = in.position(); in.remaining() > 0 && in.position() - first < groupBytes; ) {
      int block = in.position();
      boolean hasColumns = ChunkFormat.skipBlockHeader(in);
      ranges.get(fields).add(new Part(in.bytes(), block, in.position() - block));
      for (int field = 0; hasColumns && field < fields; field++) {
        int section = in.position();
        in.take(in.varint());
        ranges.get(field).add(new Part(in.bytes(), section, in.position() - section));
      }
      largestBlockBytes = Math.max(largestBlockBytes, in.position() - block);
    }
    return ranges;
  }

  private void addGroup(List<List<Part>> partsByRange) {
    List<Range> ranges =
        partsByRange.stream().map(each -> new Range(lengthOf(each), hash(each).finish())).toList();
    ByteBuffer header = ByteBuffer.allocate((int) ChunkFormat.groupHeaderBytes(ranges.size()));
    header.put((byte) ChunkFormat.GROUP).putInt(ranges.size());
    ranges.forEach(range -> header.putInt(range.length()));
    parts.add(new Part(header.array(), 0, header.capacity()));
    partsByRange.forEach(parts::addAll);
    groups.add(ranges);
  }

  private byte[] finish() {
    ChunkFooter footer = new ChunkFooter(hash(parts).state(), groups);
    ByteBuffer chunk = ByteBuffer.allocate(Math.addExact(lengthOf(parts), footer.length()));
    parts.forEach(part -> chunk.put(part.bytes, part.offset, part.length));
    footer.writeTo(chunk);
    return chunk.array();
  }

  private static int lengthOf(List<Part> parts) {
    return Math.toIntExact(parts.stream().mapToLong(Part::length).sum());
  }

  private static Digest.Hasher hash(List<Part> parts) {
    Digest.Hasher hasher = Digest.hasher();
    parts.forEach(part -> hasher.put(part.bytes, part.offset, part.length));
    return hasher;
  }
}
