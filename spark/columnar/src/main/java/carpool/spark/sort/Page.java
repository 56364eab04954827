package carpool.spark.sort;

import carpool.spark.columnar.PagedRow;

/**
 * Up to {@link #MAX_ROWS} rows, in columns. A page that has been handed out never changes, so a
 * reader may keep it, and any string or row that points into it. Read it with a {@link PageRow}.
 */
public final class Page implements PagedRow.Columns {
  static final int ROW_BITS = 11;

  /** A dozen columns of so many rows stay in a core's own cache. */
  public static final int MAX_ROWS = 1 << ROW_BITS;

  /** By column and row: a number, or a span of the column's text. A null's value is 0. */
  final long[][] values;

  /** By column and row: 1 for a null. A column with no null in this page may have no array. */
  final byte[][] nulls;

  /** By column: null for numbers. The pages of one {@link PageBuffer} share it. */
  final Text[] texts;

  int size;

  Page(Text[] texts, int capacity) {
    this.texts = texts;
    values = new long[texts.length][capacity];
    nulls = new byte[texts.length][];
  }

  @Override
  public int size() {
    return size;
  }

  /** By row: a number, or a span of {@link #text}, or 0 for a null. Only to be read. */
  @Override
  public long[] valuesOf(int column) {
    return values[column];
  }

  /** By row: 1 for a null. It may be null if there is none. Only to be read. */
  @Override
  public byte[] nullsOf(int column) {
    return nulls[column];
  }

  @Override
  public byte[] inOneBuffer(int column, long[] spans, int from, int to) {
    return texts[column].inOneBuffer(spans, from, to);
  }

  public Text text(int column) {
    return texts[column];
  }

  /** The column's null flags, which are made if it has none yet. */
  byte[] nullsToWrite(int column) {
    if (nulls[column] == null) {
      nulls[column] = new byte[values[column].length];
    }
    return nulls[column];
  }

  /** The memory that this page's rows take, whether or not their text is shared. */
  public long bytes() {
    long bytes = 0;
    for (int column = 0; column < values.length; column++) {
      long[] spans = values[column];
      bytes += (long) spans.length * Long.BYTES;
      for (int row = 0; texts[column] != null && row < size; row++) {
        bytes += (int) spans[row];
      }
    }
    return bytes;
  }
}
