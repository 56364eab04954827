package carpool.spark.output;

import java.util.List;

/**
 * The distinct values of a column in one row group. They are sorted, which puts like next to like
 * for zstd.
 *
 * @param ids for each value, by its index in the array of values, which entry it is
 * @param idBits how wide an id is written
 */
record Dictionary(Values entries, int[] ids, int idBits) {
  /** With ids that are as narrow as can be. */
  Dictionary(Values entries, int[] ids) {
    this(
        entries,
        ids,
        Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(entries.count() - 1)));
  }

  /**
   * This dictionary, and the same with ids that do not straddle bytes. Those take more room before
   * compression but often less after it, because zstd sees the same id as the same bytes.
   */
  List<Dictionary> atEachWidth() {
    return Integer.bitCount(idBits) == 1
        ? List.of(this)
        : List.of(this, new Dictionary(entries, ids, Integer.highestOneBit(idBits) << 1));
  }
}
