package carpool.spark.aggregate;

import carpool.spark.sort.RadixSort;
import java.util.List;

/** Orders a table's groups by their keys, ascending and with nulls first. */
final class KeyOrder {
  /** What a {@link RadixSort} allocates, a key's values in the order of the groups, and ranks. */
  static final int BYTES_PER_GROUP = 36;

  /** So many words of a string are sorted by their bits. Strings that tie there are compared. */
  private static final int PREFIX_WORDS = 32;

  private KeyOrder() {}

  /** The groups' numbers, in order. */
  static int[] of(GroupTable table, List<Field> keys) {
    RadixSort sort = new RadixSort(table.size());
    long[] values = new long[table.size()];
    for (int k = 0; k < keys.size() && sort.hasTies(); k++) {
      Field key = keys.get(k);
      if (copyValues(table, key, table.dictionary(k), values)) {
        sort.by(
            (groups, from, to, out) -> {
              for (int i = from; i < to; i++) {
                out[i] = key.isNull(table.page(groups[i]), table.start(groups[i])) ? 0 : 1;
              }
            });
      }
      sort.by(
          (groups, from, to, out) -> {
            for (int i = from; i < to; i++) {
              out[i] = values[groups[i]];
            }
          });
    }
    return sort.order();
  }

  /**
   * Copies one key of each group as a number, or 0 for a null. Returns whether there were nulls.
   */
  private static boolean copyValues(
      GroupTable table, Field key, KeyDictionary strings, long[] values) {
    int[] ranks = strings == null ? null : ranks(strings);
    boolean hasNulls = false;
    for (int group = 0; group < values.length; group++) {
      long[] page = table.page(group);
      int at = table.start(group);
      boolean isNull = key.isNull(page, at);
      hasNulls |= isNull;
      long value = key.get(page, at);
      values[group] = ranks == null || isNull ? value : ranks[(int) value];
    }
    return hasNulls;
  }

  /** For each handle, how many of the dictionary's values come before its own. */
  private static int[] ranks(KeyDictionary values) {
    RadixSort sort = new RadixSort(values.size());
    for (int w = 0; w < PREFIX_WORDS && sort.hasTies(); w++) {
      int word = w;
      sort.by(
          (handles, from, to, out) -> {
            for (int i = from; i < to; i++) {
              out[i] = orderedWord(values, handles[i], word);
            }
          });
    }
    sort.byComparing((a, b) -> compare(values, a, b));
    int[] ranks = new int[values.size()];
    for (int rank = 0; rank < ranks.length; rank++) {
      ranks[sort.order()[rank]] = rank;
    }
    return ranks;
  }

  private static int compare(KeyDictionary values, int a, int b) {
    int words = ByteStore.wordsFor(Math.min(values.length(a), values.length(b))) - 1;
    for (int w = PREFIX_WORDS; w < words; w++) {
      int order = Long.compare(orderedWord(values, a, w), orderedWord(values, b, w));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(values.length(a), values.length(b));
  }

  /** Eight bytes of a value, padded with zeros, as a number that is ordered as they are. */
  private static long orderedWord(KeyDictionary values, int handle, int index) {
    boolean isInValue = (long) index * Long.BYTES < values.length(handle);
    long word = isInValue ? values.array(handle)[values.start(handle) + 1 + index] : 0;
    return Long.reverseBytes(word) ^ Long.MIN_VALUE;
  }
}
