package carpool.spark.columnar;

/**
 * A row of a page of columns. A {@link PartitionedEncoder} notes only its place, and later copies
 * consecutive rows a column at a time.
 */
public interface PagedRow {
  Columns page();

  int index();

  /** Rows in columns that never change. */
  interface Columns {
    int size();

    /** By row: a number, or a span whose low half is the value's length, or 0 for a null. */
    long[] valuesOf(int column);

    /** By row: 1 for a null. It may be null if there is none. */
    byte[] nullsOf(int column);

    /** Changes copies of some of the column's spans to {@link Spans} of the buffer returned. */
    byte[] inOneBuffer(int column, long[] spans, int from, int to);
  }
}
