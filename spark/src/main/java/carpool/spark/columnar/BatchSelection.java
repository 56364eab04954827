package carpool.spark.columnar;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Moves the rows that one {@link BatchRow} stands for into a {@link ColumnBuffer}. It notes only
 * their numbers, and copies each decoded column in one go before its batch is replaced.
 */
final class BatchSelection {
  private final ColumnBuffer columns;
  private final BatchRow source;
  private final int[] copiedFields;
  private final RowTile computed;
  private final boolean hasComputed;
  private final Runnable release = this::release;
  private int[] rows = new int[0];
  private int firstRow;
  private int count;

  /** By row of the batch, the bytes that its copied fields' spans cover. */
  private long[] spanBytes = new long[0];

  private boolean isBorrowing;

  BatchSelection(ColumnBuffer columns, BatchRow source) {
    this.columns = columns;
    this.source = source;
    copiedFields = IntStream.range(0, columns.fields()).filter(source::isCopied).toArray();
    int[] others = IntStream.range(0, columns.fields()).filter(i -> !source.isCopied(i)).toArray();
    computed = new RowTile(columns, others);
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
    long computedBytes = hasComputed ? computed.add(index, source.computed()) : 0;
    rows[count++] = source.rowInBatch();
    return computedBytes + spanBytes[source.rowInBatch()];
  }

  /** By row of the source's batch, the bytes that its copied fields' spans cover. */
  long[] spanBytes() {
    if (!isBorrowing) {
      borrow();
    }
    return spanBytes;
  }

  /** Adds consecutive rows of the batch, after {@link #spanBytes}. No field may be computed. */
  void addRange(int index, int from, int to) {
    if (hasComputed) {
      throw new IllegalStateException("rows with computed fields come one at a time");
    }
    drainCopied();
    firstRow = index;
    count = to - from;
    for (int i = 0; i < count; i++) {
      rows[i] = from + i;
    }
  }

  /** It may be called again if it has failed. */
  void drain() {
    computed.drain();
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
