package carpool.spark.columnar;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.Platform;

/**
 * Turns rows, each bound for a partition, into blocks. A partition's rows keep their order.
 *
 * <p>The bytes depend on nothing but the rows added since the last {@link #flush}: not on memory,
 * on what was encoded before, or on the padding in the rows. That is what lets the holders of a
 * chunk cancel each other's map output. Not thread-safe.
 */
public final class PartitionedEncoder implements AutoCloseable {
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  /** What {@link #rows}, {@link #sortedRows} and {@link #partitionOfRow} take for each row. */
  private static final int BOOKKEEPING_BYTES = 20;

  private final StructType schema;
  private final int partitions;
  private final BlockSink sink;
  private final long maxBufferedRows;
  private final Codecs codecs = new Codecs();
  private final ColumnEncoder[] columns;
  private final int[] spanFields;
  private final int fixedRowBytes;
  private final Output section = new Output();
  private final Output block = new Output();
  private UnsafeProjection toUnsafe;

  // Adding a row is one copy. Columns are gathered at the flush, a block at a time and so in cache.
  private byte[] buffer = new byte[16 << 10];
  private int bufferSize;
  private long[] rows = new long[256];
  private long[] sortedRows = new long[0];
  private int[] partitionOfRow = new int[rows.length];
  private int rowCount;
  private long contentBytes;

  /**
   * @throws IllegalArgumentException if the schema holds JVM objects, which no shuffle can carry
   */
  public PartitionedEncoder(StructType schema, int partitions, BlockSink sink) {
    this.schema = schema;
    this.partitions = partitions;
    this.sink = sink;
    this.maxBufferedRows = (long) partitions * BlockFormat.MAX_ROWS;
    List<Shape> shapes = Shape.ofFields(schema);
    int fields = shapes.size();
    this.columns =
        shapes.stream().map(s -> new ColumnEncoder(s, codecs)).toArray(ColumnEncoder[]::new);
    this.spanFields = IntStream.range(0, fields).filter(i -> shapes.get(i).isSpan()).toArray();
    this.fixedRowBytes = UnsafeRow.calculateBitSetWidthInBytes(fields) + fields * Long.BYTES;
  }

  /** Copies the row, and flushes if enough rows or bytes have gathered. */
  public void add(int partition, InternalRow row) {
    Objects.checkIndex(partition, partitions);
    UnsafeRow unsafe = row instanceof UnsafeRow given ? given : project(row);
    if (unsafe.numFields() != columns.length) {
      throw new IllegalArgumentException(
          "a row of " + unsafe.numFields() + " fields does not fit " + schema.simpleString());
    }
    long content = contentBytes(unsafe);
    if (unsafe.getSizeInBytes() > 4 * content) {
      // Dead space is not counted towards a flush, so it must not be allowed to fill the buffer.
      unsafe = project(unsafe);
    }
    append(partition, unsafe);
    contentBytes += content + BOOKKEEPING_BYTES;
    if (contentBytes >= MAX_BUFFERED_BYTES || rowCount >= maxBufferedRows) {
      flush();
    }
  }

  /** Hands every buffered row to the sink, in order of partition. More rows may follow. */
  public void flush() {
    int count = rowCount;
    rowCount = 0;
    bufferSize = 0;
    contentBytes = 0;
    if (count == 0) {
      return;
    }
    int[] ends = sortByPartition(count);
    int from = 0;
    for (int partition = 0; partition < partitions; partition++) {
      while (from < ends[partition]) {
        int blockRows = Math.min(ends[partition] - from, BlockFormat.MAX_ROWS);
        writeBlock(partition, from, blockRows);
        from += blockRows;
      }
    }
  }

  /** Flushes, and frees native memory. */
  @Override
  public void close() {
    try (codecs) {
      flush();
    }
  }

  private UnsafeRow project(InternalRow row) {
    if (toUnsafe == null) {
      toUnsafe = UnsafeProjection.create(schema.toNullable());
    }
    return toUnsafe.apply(row);
  }

  /** The row's size without its padding, or the space left behind by fields that became null. */
  private long contentBytes(UnsafeRow row) {
    long bytes = fixedRowBytes;
    for (int field : spanFields) {
      bytes += row.isNullAt(field) ? 0 : Spans.length(row.getLong(field));
    }
    return bytes;
  }

  private void append(int partition, UnsafeRow row) {
    int size = row.getSizeInBytes();
    if (buffer.length - Buffers.SLACK - bufferSize < size) {
      buffer = Buffers.extended(buffer, (long) bufferSize + size);
    }
    if (rowCount == rows.length) {
      rows = Arrays.copyOf(rows, 2 * rowCount);
      partitionOfRow = Arrays.copyOf(partitionOfRow, 2 * rowCount);
    }
    if (row.getBaseObject() instanceof byte[] source) {
      // Unlike the general copy, this is fast even before the JIT's last tier has been here.
      int offset = (int) (row.getBaseOffset() - Platform.BYTE_ARRAY_OFFSET);
      System.arraycopy(source, offset, buffer, bufferSize, size);
    } else {
      row.writeToMemory(buffer, (long) Platform.BYTE_ARRAY_OFFSET + bufferSize);
    }
    rows[rowCount] = Spans.span(bufferSize, size);
    partitionOfRow[rowCount++] = partition;
    bufferSize += size;
  }

  /** A stable counting sort into {@link #sortedRows}. Returns where each partition ends. */
  private int[] sortByPartition(int count) {
    int[] next = new int[partitions + 1];
    for (int i = 0; i < count; i++) {
      next[partitionOfRow[i] + 1]++;
    }
    for (int partition = 0; partition < partitions; partition++) {
      next[partition + 1] += next[partition];
    }
    sortedRows = Buffers.atLeast(sortedRows, count);
    for (int i = 0; i < count; i++) {
      sortedRows[next[partitionOfRow[i]]++] = rows[i];
    }
    return next;
  }

  private void writeBlock(int partition, int from, int count) {
    block.clear();
    section.clear();
    block.u8(BlockFormat.VERSION);
    block.varint(count);
    ColumnEncoder.gatherFields(columns, buffer, sortedRows, from, from + count);
    for (int field = 0; field < columns.length; field++) {
      columns[field].write(buffer, section);
      if (count > BlockFormat.SMALL_ROWS || field == columns.length - 1) {
        section.drainSectionTo(block);
      }
    }
    sink.write(partition, block.bytes(), 0, block.size());
  }
}
