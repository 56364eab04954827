package carpool.spark.columnar.codebook;

/**
 * A column whose symbols have been chosen.
 *
 * @param written what its {@link ColumnCode} reads before the table of its leading symbols
 * @param symbols the leading symbol of each row of the sample, or {@link ColumnSample#UNTABLED}
 */
record TrainedColumn(byte[] written, int alphabet, int[] symbols) {}
