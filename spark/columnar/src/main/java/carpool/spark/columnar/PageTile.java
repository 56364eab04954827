package carpool.spark.columnar;

import java.util.Arrays;

/** Does for {@link PagedRow}s what a {@link RowTile} does for unsafe rows. */
final class PageTile {
  private final ColumnBuffer columns;
  private final int[] fields;
  private PagedRow.Columns page;
  private long[] spanBytes = new long[0];
  private int firstRow;
  private int from;
  private int count;

  /**
   * @param fields for each of a page's first columns, the field of the buffer that it fills
   */
  PageTile(ColumnBuffer columns, int[] fields) {
    this.columns = columns;
    this.fields = fields;
  }

  /** As {@link RowTile#add}. */
  long add(int index, PagedRow row) {
    long bytes = spanBytes(row.page())[row.index()];
    addRange(index, row.index(), row.index() + 1);
    return bytes;
  }

  /** Moves on to this page. Returns, by row, the bytes that its spans cover. */
  long[] spanBytes(PagedRow.Columns next) {
    if (next != page) {
      turnTo(next);
    }
    return spanBytes;
  }

  /** Adds consecutive rows of the current page, as the buffer's rows from {@code index} on. */
  void addRange(int index, int start, int end) {
    if (index != firstRow + count || start != from + count) {
      drain();
      firstRow = index;
      from = start;
    }
    count += end - start;
  }

  /** Copies the rows, and lets go of the page, which may share its text with a whole sort. */
  void release() {
    drain();
    page = null;
  }

  private void turnTo(PagedRow.Columns next) {
    release();
    int size = next.size();
    spanBytes = Buffers.atLeast(spanBytes, size);
    Arrays.fill(spanBytes, 0, size, 0);
    for (int column = 0; column < fields.length; column++) {
      if (columns.shape(fields[column]).isSpan()) {
        addLengths(next.valuesOf(column), spanBytes, size);
      }
    }
    page = next;
  }

  private static void addLengths(long[] spans, long[] sums, int size) {
    for (int row = 0; row < size; row++) {
      sums[row] += spans[row] & 0xffffffffL;
    }
  }

  /** It may be called again if it has failed. */
  private void drain() {
    if (count == 0) {
      return;
    }
    columns.reserve(firstRow + count);
    for (int column = 0; column < fields.length; column++) {
      int field = fields[column];
      int at = columns.start(field) + firstRow;
      System.arraycopy(page.valuesOf(column), from, columns.values(), at, count);
      if (page.nullsOf(column) == null) {
        Arrays.fill(columns.nulls(), at, at + count, (byte) 0);
      } else {
        System.arraycopy(page.nullsOf(column), from, columns.nulls(), at, count);
        columns.noteNulls(field);
      }
      if (columns.shape(field).isSpan()) {
        byte[] text = page.inOneBuffer(column, columns.values(), at, at + count);
        columns.adoptSpans(field, firstRow, count, text, false);
      }
    }
    count = 0;
  }
}
