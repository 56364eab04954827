package carpool.spark.output;

import carpool.spark.sort.RadixSort;
import carpool.spark.sort.StringKey;

/**
 * Sorts a dictionary's entries so that similar ones are close. The order decides a file's bytes,
 * and is not SQL's: doubles compare by their bits, and strings by signed bytes.
 */
final class DictionaryOrder {
  private DictionaryOrder() {}

  /** Returns the indexes of the entries in sorted order. The entries must start at index 0. */
  static int[] of(Values entries) {
    long[] values = entries.array();
    RadixSort sort = new RadixSort(entries.count());
    if (entries.areSpans()) {
      sort.by(StringKey.ofSignedBytes(values, entries.bytes()));
    } else {
      sort.by(
          (rows, from, to, keys) -> {
            for (int i = from; i < to; i++) {
              keys[i] = values[rows[i]];
            }
          });
    }
    return sort.order();
  }
}
