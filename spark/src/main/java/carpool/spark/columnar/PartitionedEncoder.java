package carpool.spark.columnar;

import carpool.spark.columnar.codebook.Codebook;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StructType;

/**
 * Turns rows, each bound for a partition, into blocks for the partitions' {@link Shares}. A
 * partition's rows keep their order.
 *
 * <p>The bytes depend on nothing but the rows added since the last {@link #flush}: not on memory,
 * on what was encoded before, or on the padding in the rows. That is what lets the holders of a
 * chunk cancel each other's map output. Not thread-safe.
 */
public final class PartitionedEncoder implements AutoCloseable {
  private static final long MAX_BUFFERED_BYTES = 32 << 20;
  private static final int TYPICAL_SPAN_BYTES = 12;
  private static final int HUGE_ROW_BYTES = 1 << 20;

  /** So many rows of one partition encode well alone, in blocks that other reducers can skip. */
  public static final int OWN_BLOCK_ROWS = 4096;

  private final StructType schema;
  private final Shares shares;
  private final int partitions;
  private final BlockSink sink;
  private final long maxBufferedRows;
  private BlockWriter writer;
  private final int[] spanFields;
  private final int fixedRowBytes;
  private final int fields;
  private long[] slots = new long[0];
  private BlockSizeSampler sampler;
  private CodebookBlockWriter codebookWriter;
  private UnsafeProjection toUnsafe;

  // Adding a row is one copy. Columns are gathered at the flush, a block at a time and so in cache.
  private RowBuffer rows = RowBuffer.acquire();
  private long contentBytes;

  /** With a share for each partition. */
  public PartitionedEncoder(StructType schema, int partitions, BlockSink sink) {
    this(schema, Shares.unmerged(partitions), sink);
  }

  /**
   * @throws IllegalArgumentException if the schema holds JVM objects, which no shuffle can carry
   */
  public PartitionedEncoder(StructType schema, Shares shares, BlockSink sink) {
    this.schema = schema;
    this.shares = shares;
    this.partitions = shares.partitions();
    this.sink = sink;
    this.maxBufferedRows = (long) partitions * BlockFormat.MAX_ROWS;
    List<Shape> shapes = Shape.ofFields(schema);
    this.fields = shapes.size();
    this.writer = new BlockWriter(shapes);
    this.spanFields = IntStream.range(0, fields).filter(i -> shapes.get(i).isSpan()).toArray();
    this.fixedRowBytes = fixedRowBytes(fields);
  }

  /** About the most rows of this schema that are encoded together, over all partitions. */
  public static long rowsPerFlush(StructType schema) {
    long spanBytes =
        Shape.ofFields(schema).stream().filter(Shape::isSpan).count() * TYPICAL_SPAN_BYTES;
    return MAX_BUFFERED_BYTES
        / (fixedRowBytes(schema.size()) + spanBytes + RowBuffer.BOOKKEEPING_BYTES);
  }

  private static int fixedRowBytes(int fields) {
    return UnsafeRow.calculateBitSetWidthInBytes(fields) + fields * Long.BYTES;
  }

  /** Copies the row, and flushes if enough rows or bytes have gathered. */
  public void add(int partition, InternalRow row) {
    Objects.checkIndex(partition, partitions);
    UnsafeRow unsafe = row instanceof UnsafeRow given ? given : project(row);
    if (unsafe.numFields() != fields) {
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

  /** Hands every buffered row to the sink. More rows may follow. */
  public void flush() {
    if (rows.count() == 0) {
      return;
    }
    int[] ends = shares.isMerged() ? rows.sortByGroup(groups()) : rows.sortByPartition(partitions);
    if (sampler != null) {
      sampler.expect(rows.count());
    }
    boolean hasHugeRows = contentBytes / rows.count() >= HUGE_ROW_BYTES;
    // Emptied first, so that if the sink fails, closing does not send the same rows again.
    rows.clear();
    contentBytes = 0;
    int from = 0;
    for (int partition = 0; partition < partitions; partition++) {
      while (from < ends[partition]) {
        int blockRows = Math.min(ends[partition] - from, BlockFormat.MAX_ROWS);
        writeBlock(shares.shareOf(partition), from, blockRows);
        from += blockRows;
      }
    }
    if (hasHugeRows) {
      dropBuffers();
    }
  }

  /**
   * A huge row grows the buffers to four times its size. The operator that builds the next one,
   * such as a collect_list, needs that memory and cannot spill.
   */
  private void dropBuffers() {
    rows = new RowBuffer();
    writer.close();
    writer = new BlockWriter(Shape.ofFields(schema));
  }

  /** Writes the blocks from now on with a codebook, which was trained on rows of this schema. */
  public void use(Codebook codebook) {
    codebookWriter = new CodebookBlockWriter(Shape.ofFields(schema), codebook);
  }

  /** Has the blocks that are written from now on sampled, for {@link #blockSizeSample}. */
  public void startSampling() {
    if (sampler == null) {
      sampler = new BlockSizeSampler();
    }
  }

  /** Encodes the sampled rows once more. The blocks that the sink gets are not affected. */
  public BlockSizeSample blockSizeSample() {
    return sampler == null ? BlockSizeSample.NONE : sampler.measure(writer);
  }

  /** Flushes, and frees native memory. Closing again does nothing. */
  @Override
  public void close() {
    if (rows == null) {
      return;
    }
    try {
      flush();
    } finally {
      writer.close();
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

  /**
   * By partition, the first of the partitions that have their buffered rows in the same blocks.
   * Those are the partitions of a share that have too few rows for blocks of their own.
   */
  private int[] groups() {
    int[] counts = rows.countByPartition(partitions);
    int[] firstOfShare = new int[shares.count()];
    Arrays.fill(firstOfShare, -1);
    int[] groups = new int[partitions];
    for (int partition = 0; partition < partitions; partition++) {
      int share = shares.shareOf(partition);
      if (counts[partition] >= OWN_BLOCK_ROWS) {
        groups[partition] = partition;
      } else {
        if (firstOfShare[share] < 0) {
          firstOfShare[share] = partition;
        }
        groups[partition] = firstOfShare[share];
      }
    }
    return groups;
  }

  private void writeBlock(int share, int from, int count) {
    Output block = encodeBlock(share, from, count);
    if (sampler != null) {
      sampler.offer(rows.bytes(), rows.sortedRows(), from, count, block.size());
    }
    sink.write(share, block.bytes(), 0, block.size());
  }

  /** Rows that are unlike the codebook's sample are tried both ways, and the smaller block wins. */
  private Output encodeBlock(int share, int from, int count) {
    boolean isShared = shares.size(share) > 1;
    slots = Buffers.atLeast(slots, count);
    if (isShared) {
      int[] partitionOfRow = rows.sortedPartitions();
      for (int i = 0; i < count; i++) {
        slots[i] = shares.slotOf(partitionOfRow[from + i]);
      }
    }
    Output withCodebook = null;
    if (codebookWriter != null) {
      if (!isShared) {
        Arrays.fill(slots, 0, count, 0);
      }
      withCodebook = codebookWriter.write(rows.bytes(), rows.sortedRows(), from, count, slots);
      if (withCodebook != null && !codebookWriter.isPoor(withCodebook, count)) {
        return withCodebook;
      }
    }
    Output ordinary =
        isShared
            ? writer.writeShared(rows.bytes(), rows.sortedRows(), from, count, slots)
            : writer.write(rows.bytes(), rows.sortedRows(), from, count);
    return withCodebook != null && withCodebook.size() < ordinary.size() ? withCodebook : ordinary;
  }
}
