package carpool.spark.columnar;

import java.util.List;

/**
 * Copies the rows of whole blocks, until they would fill one large block. The blocks are taken from
 * all over a flush, since a sort's first ranges or a hot key's partition are not like the rest.
 */
final class BlockSizeSampler {
  /** Wide rows encode no better in a block that is larger than this. */
  private static final int MAX_BYTES = 8 << 20;

  private final ColumnBuffer rows = new ColumnBuffer();
  private long size;
  private int count;
  private long writtenBytes;
  private double partToTake;
  private double credit;

  BlockSizeSampler(List<Shape> shapes) {
    rows.reset(shapes, BlockFormat.MAX_ROWS);
  }

  /** Says that blocks of so many rows in all are offered next. */
  void expect(int flushedRows) {
    partToTake = Math.min(1, (double) (BlockFormat.MAX_ROWS - count) / flushedRows);
    credit = 0.5;
  }

  /** Takes note of a block of {@code blockBytes} that was written from these rows. */
  void offer(ColumnBuffer source, int from, int blockRows, int blockBytes) {
    credit += partToTake;
    if (credit < 1 || count + blockRows > BlockFormat.MAX_ROWS) {
      return;
    }
    credit--;
    long rowBytes = source.bytesOfRows(from, blockRows);
    if (size + rowBytes > MAX_BYTES) {
      return;
    }
    rows.copyRows(source, from, blockRows, count);
    count += blockRows;
    size += rowBytes;
    writtenBytes += blockBytes;
  }

  BlockSizeSample measure(BlockWriter writer) {
    if (count == 0) {
      return BlockSizeSample.NONE;
    }
    Output block = writer.writeAllFields(writer.begin(0, count, new Output()), rows);
    return new BlockSizeSample(writtenBytes, block.size());
  }
}
