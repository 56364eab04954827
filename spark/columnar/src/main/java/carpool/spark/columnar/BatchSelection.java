package carpool.spark.columnar;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;

/**
 * Moves the rows that one {@link BatchRow} stands for into a {@link ColumnBuffer}. It notes only
 * their numbers, and copies each decoded column in one go before its batch is replaced.
 */
final class BatchSelection {
  private final ColumnBuffer columns;
  private final BatchRow source;
  private final int[] copiedFields;
  private final RowTile computed;
  private final PageTile paged;
  private final boolean hasComputed;
  private final Runnable release = this::release;
  private int[] rows = new int[0];
  private int firstRow;
  private int count;

  /** By row of the batch, the bytes that its copied fields' spans cover. */
  private long[] spanBytes = new long[0];

  /** By row of the page of computed fields, the bytes that all its fields' spans cover. */
  private long[] spanBytesOfPage = new long[0];

  private boolean isBorrowing;

  BatchSelection(ColumnBuffer columns, BatchRow source) {
    this.columns = columns;
    this.source = source;
    copiedFields = IntStream.range(0, columns.fields()).filter(source::isCopied).toArray();
    int[] others = IntStream.range(0, columns.fields()).filter(i -> !source.isCopied(i)).toArray();
    computed = new RowTile(columns, others);
    paged = new PageTile(columns, others);
    hasComputed = others.length > 0;
  }

  BatchRow source() {
    return source;
  }

  /** As {@link RowTile#add} does, for the row that the source stands for now. */
  long add(int index) {
    if (!isBorrowing) {
      borrow();
    }
    if (count == rows.length || index != firstRow + count) {
      drainCopied();
    }
    if (count == 0) {
      firstRow = index;
    }
    long computedBytes = hasComputed ? addComputed(index) : 0;
    rows[count++] = source.rowInBatch();
    return computedBytes + spanBytes[source.rowInBatch()];
  }

  private long addComputed(int index) {
    return source.computed() instanceof UnsafeRow row
        ? computed.add(index, row)
        : paged.add(index, (PagedRow) source.computed());
  }

  /**
   * The bytes that each row's spans cover. Rows are those of the page of computed fields, or of the
   * batch if there is no such page.
   */
  long[] spanBytes() {
    if (!isBorrowing) {
      borrow();
    }
    if (!(source.computed() instanceof PagedRow row)) {
      return spanBytes;
    }
    int size = row.page().size();
    long[] ofComputed = paged.spanBytes(row.page());
    int[] rowsOfPage = source.rowsOfPage();
    long[] sums = spanBytesOfPage = Buffers.atLeast(spanBytesOfPage, size);
    for (int i = 0; i < size; i++) {
      sums[i] = ofComputed[i] + spanBytes[rowsOfPage[i]];
    }
    return sums;
  }

  /** Adds some consecutive ones of the rows that {@link #spanBytes} has just measured. */
  void addRange(int index, int from, int to) {
    if (count + to - from > rows.length || index != firstRow + count) {
      drainCopied();
      firstRow = index;
      // A join may give more rows than the batch has.
      rows = Buffers.atLeast(rows, to - from);
    }
    if (source.computed() instanceof PagedRow) {
      paged.addRange(index, from, to);
      System.arraycopy(source.rowsOfPage(), from, rows, count, to - from);
    } else if (hasComputed) {
      throw new IllegalStateException("unsafe rows come one at a time");
    } else {
      for (int row = from; row < to; row++) {
        rows[count + row - from] = row;
      }
    }
    count += to - from;
  }

  /** It may be called again if it has failed. */
  void drain() {
    computed.drain();
    paged.release();
    drainCopied();
  }

  private void borrow() {
    source.lendBatch(release);
    int batchRows = source.batchRows();
    rows = Buffers.atLeast(rows, batchRows);
    spanBytes = Buffers.atLeast(spanBytes, batchRows);
    Arrays.fill(spanBytes, 0, batchRows, 0);
    for (int field : copiedFields) {
      if (columns.shape(field).isSpan()) {
        addSpanBytes(source.decoded(field), holdsUnscaledLongs(field), batchRows);
      }
    }
    isBorrowing = true;
  }

  private void release() {
    drainCopied();
    isBorrowing = false;
  }

  private boolean holdsUnscaledLongs(int field) {
    return columns.shape(field).kind() == Shape.Kind.WIDE_DECIMAL
        && !source.decoded(field).decimalsAreBytes();
  }

  private void addSpanBytes(DecodedColumn column, boolean holdsUnscaledLongs, int batchRows) {
    long[] values = column.values();
    byte[] nulls = column.hasNull() ? column.nulls() : null;
    for (int i = 0; i < batchRows; i++) {
      int bytes =
          holdsUnscaledLongs ? ColumnBuffer.decimalBytes(values[i]) : Spans.length(values[i]);
      spanBytes[i] += nulls == null ? bytes : bytes & nulls[i] - 1;
    }
  }

  private void drainCopied() {
    if (count == 0) {
      return;
    }
    columns.reserve(firstRow + count);
    boolean isRange = isRange();
    for (int field : copiedFields) {
      DecodedColumn column = source.decoded(field);
      int at = columns.start(field) + firstRow;
      if (column.hasNull()) {
        gatherWithNulls(column.values(), column.nulls(), at);
        columns.noteNulls(field);
      } else {
        if (isRange) {
          System.arraycopy(column.values(), rows[0], columns.values(), at, count);
        } else {
          gather(column.values(), at);
        }
        Arrays.fill(columns.nulls(), at, at + count, (byte) 0);
      }
      if (holdsUnscaledLongs(field)) {
        columns.adoptDecimals(field, firstRow, count);
      } else if (columns.shape(field).isSpan()) {
        columns.adoptSpans(field, firstRow, count, column.bytes(), true);
      }
    }
    count = 0;
  }

  /** A join may repeat a row, so the first and the last do not tell. */
  private boolean isRange() {
    for (int i = 1; i < count; i++) {
      if (rows[i] != rows[0] + i) {
        return false;
      }
    }
    return true;
  }

  private void gather(long[] values, int at) {
    long[] target = columns.values();
    for (int i = 0; i < count; i++) {
      target[at + i] = values[rows[i]];
    }
  }

  private void gatherWithNulls(long[] values, byte[] nulls, int at) {
    long[] target = columns.values();
    byte[] targetNulls = columns.nulls();
    for (int i = 0; i < count; i++) {
      byte isNull = nulls[rows[i]];
      target[at + i] = values[rows[i]] & isNull - 1L;
      targetNulls[at + i] = isNull;
    }
  }
}
