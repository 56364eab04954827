package carpool.spark.columnar.chunk;

import carpool.spark.columnar.BlockFormat;
import carpool.spark.columnar.Input;

/** What the writer and the readers of chunks agree on. Tables are durable: it may not change. */
final class ChunkFormat {
  /** Starts a group. No block starts with it. */
  static final int GROUP = 2;

  static final int FOOTER = 3;

  private ChunkFormat() {}

  /** The bytes of a group before its first range. */
  static long groupHeaderBytes(int width) {
    return 1 + Integer.BYTES * (1L + width);
  }

  /** Skips a block's part of the headers, and returns whether it has a section for each column. */
  static boolean skipBlockHeader(Input in) {
    in.u8();
    boolean hasColumns = in.varint() > BlockFormat.SMALL_ROWS;
    if (!hasColumns) {
      in.take(in.varint());
    }
    return hasColumns;
  }
}
