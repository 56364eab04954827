package carpool.spark.columnar.chunk;

import carpool.spark.columnar.Input;
import java.util.Optional;

/** Tells how the bytes of some blocks are divided among their columns. */
public final class ColumnSizes {
  private ColumnSizes() {}

  /**
   * By field, of the first {@code length} bytes. Empty if a block has so few rows that its columns
   * share one section.
   */
  public static Optional<long[]> of(byte[] blocks, int length, int fields) {
    long[] sizes = new long[fields];
    for (Input in = new Input(blocks, 0, length); in.remaining() > 0; ) {
      if (!ChunkFormat.skipBlockHeader(in)) {
        return Optional.empty();
      }
      for (int field = 0; field < fields; field++) {
        int section = in.position();
        in.take(in.varint());
        sizes[field] += in.position() - section;
      }
    }
    return Optional.of(sizes);
  }
}
