package carpool.spark.sort;

import org.apache.spark.sql.catalyst.expressions.UnsafeRow;

/** Rows in sorted order, read once. */
interface Run {
  Run EMPTY = row -> false;

  /**
   * Points {@code row} at the next row, whose bytes stay valid until this run is read again.
   * Returns false at the end, and leaves {@code row} as it was.
   */
  boolean next(UnsafeRow row);
}
