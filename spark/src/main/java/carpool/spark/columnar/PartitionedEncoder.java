package carpool.spark.columnar;

import carpool.spark.columnar.codebook.Codebook;
import java.lang.ref.SoftReference;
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
 * on what was encoded before, on the padding in the rows, or on whether they came as {@link
 * BatchRow}s. That is what lets the holders of a chunk cancel each other's map output. Not
 * thread-safe.
 */
public final class PartitionedEncoder implements AutoCloseable {
  private static final long MAX_BUFFERED_BYTES = 32 << 20;
  private static final int TYPICAL_SPAN_BYTES = 12;
  private static final int HUGE_ROW_BYTES = 1 << 20;

  /**
   * What each row counts towards a flush, beside its content. Where a flush falls decides a chunk's
   * bytes, which a recorded plan must be able to make again, so the count may not change.
   */
  private static final int ROW_OVERHEAD_BYTES = 20;

  /** Growing buffers afresh was a third of a short task's encoding, so a thread keeps its last. */
  private static final ThreadLocal<SoftReference<Spare>> SPARE = new ThreadLocal<>();

  private record Spare(ColumnBuffer columns, RowOrder order) {}

  /** So many rows of one partition encode well alone, in blocks that other reducers can skip. */
  public static final int OWN_BLOCK_ROWS = 4096;

  private final StructType schema;
  private final Shares shares;
  private final int partitions;
  private final BlockSink sink;
  private final int maxBufferedRows;
  private final List<Shape> shapes;
  private BlockWriter writer;
  private final int fixedRowBytes;
  private final int fields;
  private long[] slots = new long[0];
  private BlockSizeSampler sampler;
  private CodebookBlockWriter codebookWriter;
  private UnsafeProjection toUnsafe;

  // Rows reach the columns through one of the last two, each of which may hold some back.
  private ColumnBuffer columns;
  private RowOrder order;
  private RowTile unsafeRows;
  private BatchSelection batchRows;
  private long contentBytes;
  private long hugeRowsBytes;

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
    this.shapes = Shape.ofFields(schema);
    this.fields = shapes.size();
    this.writer = new BlockWriter(shapes);
    this.fixedRowBytes = fixedRowBytes(fields);
    long rowsThatFit = MAX_BUFFERED_BYTES / (fixedRowBytes + ROW_OVERHEAD_BYTES) + 1;
    this.maxBufferedRows = (int) Math.min((long) partitions * BlockFormat.MAX_ROWS, rowsThatFit);
    Spare spare = SPARE.get() == null ? null : SPARE.get().get();
    SPARE.remove();
    useBuffers(spare != null ? spare : new Spare(new ColumnBuffer(), new RowOrder()));
  }

  private void useBuffers(Spare buffers) {
    columns = buffers.columns();
    order = buffers.order();
    columns.reset(shapes, maxBufferedRows);
    order.clear();
    unsafeRows = new RowTile(columns, IntStream.range(0, fields).toArray());
    batchRows = null;
  }

  /** About the most rows of this schema that are encoded together, over all partitions. */
  public static long rowsPerFlush(StructType schema) {
    long spanBytes =
        Shape.ofFields(schema).stream().filter(Shape::isSpan).count() * TYPICAL_SPAN_BYTES;
    return MAX_BUFFERED_BYTES / (fixedRowBytes(schema.size()) + spanBytes + ROW_OVERHEAD_BYTES);
  }

  private static int fixedRowBytes(int fields) {
    return UnsafeRow.calculateBitSetWidthInBytes(fields) + fields * Long.BYTES;
  }

  /** Copies the row, and flushes if enough rows or bytes have gathered. */
  public void add(int partition, InternalRow row) {
    Objects.checkIndex(partition, partitions);
    if (row.numFields() != fields) {
      throw new IllegalArgumentException(
          "a row of " + row.numFields() + " fields does not fit " + schema.simpleString());
    }
    long spanBytes =
        row instanceof BatchRow view && view.isDecoded()
            ? selectionOf(view).add(order.count())
            : unsafeRows.add(order.count(), row instanceof UnsafeRow given ? given : project(row));
    order.append(partition);
    hugeRowsBytes += spanBytes >= HUGE_ROW_BYTES ? spanBytes : 0;
    contentBytes += fixedRowBytes + spanBytes + ROW_OVERHEAD_BYTES;
    if (contentBytes >= MAX_BUFFERED_BYTES || order.count() >= maxBufferedRows) {
      flush();
    }
  }

  private BatchSelection selectionOf(BatchRow view) {
    if (batchRows == null || batchRows.source() != view) {
      drain();
      batchRows = new BatchSelection(columns, view);
    }
    return batchRows;
  }

  private void drain() {
    unsafeRows.drain();
    if (batchRows != null) {
      batchRows.drain();
    }
  }

  /** Hands every buffered row to the sink. More rows may follow. */
  public void flush() {
    drain();
    int count = order.count();
    if (count == 0) {
      return;
    }
    boolean hasHugeRows = hugeRowsBytes > contentBytes / 2;
    try {
      writeBlocks(count);
    } finally {
      // Also if the sink fails, so that closing does not send the same rows again.
      order.clear();
      contentBytes = 0;
      hugeRowsBytes = 0;
      columns.clear();
    }
    if (hasHugeRows) {
      dropBuffers();
    }
  }

  private void writeBlocks(int count) {
    int[] ends = {count};
    if (partitions > 1) {
      int[] counts = order.countByPartition(partitions);
      ends = order.sortByGroup(groups(counts), counts);
      columns.moveRows(order.places(), count);
    }
    if (sampler != null) {
      sampler.expect(count);
    }
    int from = 0;
    for (int partition = 0; partition < partitions; partition++) {
      while (from < ends[partition]) {
        int blockRows = Math.min(ends[partition] - from, BlockFormat.MAX_ROWS);
        writeBlock(shares.shareOf(partition), from, blockRows);
        from += blockRows;
      }
    }
  }

  /**
   * A huge row grows the buffers to four times its size. The operator that builds the next one,
   * such as a collect_list, needs that memory and cannot spill.
   */
  private void dropBuffers() {
    useBuffers(new Spare(new ColumnBuffer(), new RowOrder()));
    writer.close();
    writer = new BlockWriter(shapes);
  }

  /** Writes the blocks from now on with a codebook, which was trained on rows of this schema. */
  public void use(Codebook codebook) {
    codebookWriter = new CodebookBlockWriter(shapes, codebook);
  }

  /** Has the blocks that are written from now on sampled, for {@link #blockSizeSample}. */
  public void startSampling() {
    if (sampler == null) {
      sampler = new BlockSizeSampler(shapes);
    }
  }

  /** Encodes the sampled rows once more. The blocks that the sink gets are not affected. */
  public BlockSizeSample blockSizeSample() {
    return sampler == null ? BlockSizeSample.NONE : sampler.measure(writer);
  }

  /** Flushes, and frees native memory. Closing again does nothing. */
  @Override
  public void close() {
    if (order == null) {
      return;
    }
    try {
      flush();
      SPARE.set(new SoftReference<>(new Spare(columns, order)));
    } finally {
      writer.close();
      order = null;
    }
  }

  private UnsafeRow project(InternalRow row) {
    if (toUnsafe == null) {
      toUnsafe = UnsafeProjection.create(schema.toNullable());
    }
    return toUnsafe.apply(row);
  }

  /**
   * By partition, the first of the partitions that have their buffered rows in the same blocks.
   * Those are the partitions of a share that have too few rows for blocks of their own.
   */
  private int[] groups(int[] counts) {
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
      sampler.offer(columns, from, count, block.size());
    }
    sink.write(share, block.bytes(), 0, block.size());
  }

  /** Rows that are unlike the codebook's sample are tried both ways, and the smaller block wins. */
  private Output encodeBlock(int share, int from, int count) {
    boolean isShared = shares.size(share) > 1;
    slots = Buffers.atLeast(slots, count);
    if (isShared) {
      int[] partitionOfRow = order.sortedPartitions();
      for (int i = 0; i < count; i++) {
        slots[i] = shares.slotOf(partitionOfRow[from + i]);
      }
    }
    Output withCodebook = null;
    if (codebookWriter != null) {
      if (!isShared) {
        Arrays.fill(slots, 0, count, 0);
      }
      withCodebook = codebookWriter.write(columns, from, count, slots);
      if (withCodebook != null && !codebookWriter.isPoor(withCodebook, count)) {
        return withCodebook;
      }
    }
    Output ordinary =
        isShared
            ? writer.writeShared(columns, from, count, slots)
            : writer.write(columns, from, count);
    return withCodebook != null && withCodebook.size() < ordinary.size() ? withCodebook : ordinary;
  }
}
