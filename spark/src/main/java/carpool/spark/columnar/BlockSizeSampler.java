package carpool.spark.columnar;

import java.util.Arrays;

/**
 * Copies the rows of whole blocks, until they would fill one large block. The blocks are taken from
 * all over a flush, since a sort's first ranges or a hot key's partition are not like the rest.
 */
final class BlockSizeSampler {
  /** Wide rows encode no better in a block that is larger than this. */
  private static final int MAX_BYTES = 8 << 20;

  private final long[] rows = new long[BlockFormat.MAX_ROWS];
  private byte[] bytes = new byte[Buffers.SLACK];
  private int size;
  private int count;
  private long writtenBytes;
  private double partToTake;
  private double credit;

  /** Says that blocks of so many rows in all are offered next. */
  void expect(int flushedRows) {
    partToTake = Math.min(1, (double) (rows.length - count) / flushedRows);
    credit = 0.5;
  }

  /** Takes note of a block of {@code blockBytes} that was written from these rows. */
  void offer(byte[] source, long[] spans, int from, int blockRows, int blockBytes) {
    credit += partToTake;
    if (credit < 1 || count + blockRows > rows.length) {
      return;
    }
    credit--;
    long rowBytes = Arrays.stream(spans, from, from + blockRows).map(Spans::length).sum();
    if (size + rowBytes > MAX_BYTES) {
      return;
    }
    bytes = Buffers.extended(bytes, size + rowBytes);
    for (int i = from; i < from + blockRows; i++) {
      int length = Spans.length(spans[i]);
      System.arraycopy(source, Spans.offset(spans[i]), bytes, size, length);
      rows[count++] = Spans.span(size, length);
      size += length;
    }
    writtenBytes += blockBytes;
  }

  BlockSizeSample measure(BlockWriter writer) {
    return count == 0
        ? BlockSizeSample.NONE
        : new BlockSizeSample(writtenBytes, writer.write(bytes, rows, 0, count).size());
  }
}
