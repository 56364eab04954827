package carpool.spark.columnar;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;

/**
 * Turns rows, each bound for a partition, into blocks. A partition's rows keep their order.
 *
 * <p>The bytes depend on nothing but the rows added since the last {@link #flush}: not on memory,
 * on what was encoded before, or on the padding in the rows. That is what lets the holders of a
 * chunk cancel each other's map output. Not thread-safe.
 */
public final class PartitionedEncoder implements AutoCloseable {
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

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
  private RowBuffer rows = RowBuffer.acquire();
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
    rows.append(partition, unsafe);
    contentBytes += content + RowBuffer.BOOKKEEPING_BYTES;
    if (contentBytes >= MAX_BUFFERED_BYTES || rows.count() >= maxBufferedRows) {
      flush();
    }
  }

  /** Hands every buffered row to the sink, in order of partition. More rows may follow. */
  public void flush() {
    if (rows.count() == 0) {
      return;
    }
    int[] ends = rows.sortByPartition(partitions);
    // Emptied first, so that if the sink fails, closing does not send the same rows again.
    rows.clear();
    contentBytes = 0;
    int from = 0;
    for (int partition = 0; partition < partitions; partition++) {
      while (from < ends[partition]) {
        int blockRows = Math.min(ends[partition] - from, BlockFormat.MAX_ROWS);
        writeBlock(partition, from, blockRows);
        from += blockRows;
      }
    }
  }

  /** Flushes, and frees native memory. Closing again does nothing. */
  @Override
  public void close() {
    if (rows == null) {
      return;
    }
    try (codecs) {
      flush();
    } finally {
      rows.release();
      rows = null;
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

  private void writeBlock(int partition, int from, int count) {
    block.clear();
    section.clear();
    block.u8(BlockFormat.VERSION);
    block.varint(count);
    ColumnEncoder.gatherFields(columns, rows.bytes(), rows.sortedRows(), from, from + count);
    for (int field = 0; field < columns.length; field++) {
      columns[field].write(rows.bytes(), section);
      if (count > BlockFormat.SMALL_ROWS || field == columns.length - 1) {
        section.drainSectionTo(block);
      }
    }
    sink.write(partition, block.bytes(), 0, block.size());
  }
}
