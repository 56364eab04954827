package carpool.spark.columnar.codebook;

/**
 * How one column is written. Each row has a <em>leading symbol</em>, whose context is the leading
 * symbol of the same row in an earlier column, and perhaps more after it. Immutable.
 */
interface ColumnCode {
  /**
   * @param contexts by row
   * @param symbols is given each row's leading symbol
   */
  void write(ColumnValues column, int[] contexts, int[] symbols, RangeEncoder out);

  /** Fills a column that has been reset to its number of rows. */
  void read(ColumnValues column, int[] contexts, int[] symbols, RangeDecoder in);
}
