package carpool.spark.columnar;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes one partition's blocks apart by column, without decoding them, so that each part can go to
 * its own file and a reader can leave out the columns that it does not need. Immutable.
 *
 * <p>Part 0 has the blocks' headers, and the whole of each block that is too small to have a
 * section for each column. The other parts have the sections of one column each, or of several if
 * there are very many columns.
 */
public final class ColumnSplit {
  /** Bounds the files that a reader keeps open. */
  private static final int MAX_COLUMN_PARTS = 32;

  private final int fields;

  public ColumnSplit(int fields) {
    this.fields = fields;
  }

  public int parts() {
    return 1 + Math.min(fields, MAX_COLUMN_PARTS);
  }

  /** The parts that a reader of these columns needs. */
  public int[] partsOf(int[] columns) {
    return IntStream.concat(IntStream.of(0), Arrays.stream(columns).map(ColumnSplit::partOf))
        .distinct()
        .toArray();
  }

  public byte[][] split(byte[] blocks) throws IOException {
    BlockStream in = streamOf(blocks);
    Output[] parts = Stream.generate(Output::new).limit(parts()).toArray(Output[]::new);
    while (in.hasMore()) {
      if (copyHeader(in, parts[0])) {
        for (int field = 0; field < fields; field++) {
          in.copySection(parts[partOf(field)]);
        }
      }
    }
    return Arrays.stream(parts).map(ColumnSplit::bytesOf).toArray(byte[][]::new);
  }

  /**
   * The inverse of {@link #split}. The columns of a part that is null get empty sections, which a
   * {@link BlockDecoder} can only skip.
   */
  public byte[] join(byte[][] parts) throws IOException {
    BlockStream[] in =
        Arrays.stream(parts)
            .map(it -> it == null ? null : streamOf(it))
            .toArray(BlockStream[]::new);
    Output blocks = new Output(Stream.of(parts).mapToInt(it -> it == null ? 0 : it.length).sum());
    while (in[0].hasMore()) {
      if (copyHeader(in[0], blocks)) {
        for (int field = 0; field < fields; field++) {
          if (in[partOf(field)] == null) {
            blocks.varint(0);
          } else {
            in[partOf(field)].copySection(blocks);
          }
        }
      }
    }
    return bytesOf(blocks);
  }

  /** Copies what belongs in part 0, and returns whether the block has a section for each column. */
  private boolean copyHeader(BlockStream in, Output out) throws IOException {
    out.u8(in.u8());
    int rows = in.varint();
    out.varint(rows);
    if (rows <= BlockFormat.SMALL_ROWS && fields > 0) {
      in.copySection(out);
    }
    return rows > BlockFormat.SMALL_ROWS;
  }

  private static int partOf(int field) {
    return 1 + field % MAX_COLUMN_PARTS;
  }

  private static BlockStream streamOf(byte[] bytes) {
    BlockStream stream = new BlockStream(bytes.length);
    stream.reset(new ByteArrayInputStream(bytes));
    return stream;
  }

  private static byte[] bytesOf(Output out) {
    return Arrays.copyOf(out.bytes(), out.size());
  }
}
