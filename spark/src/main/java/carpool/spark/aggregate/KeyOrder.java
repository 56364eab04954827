package carpool.spark.aggregate;

import carpool.spark.sort.KeyWord;
import carpool.spark.sort.RadixSort;
import java.util.ArrayList;
import java.util.List;

/** Orders a table's groups by their keys, ascending and with nulls first. */
final class KeyOrder {
  /** So many words of a string are sorted by their bits. Strings that tie there are compared. */
  private static final int PREFIX_WORDS = 4;

  private KeyOrder() {}

  /** The most that {@link #of} allocates for each group. */
  static int bytesPerGroup(RecordLayout layout) {
    boolean hasStrings = layout.keys().stream().anyMatch(key -> key.kind() == Field.Kind.BYTES);
    return Long.BYTES * (2 + layout.keys().size() + (hasStrings ? PREFIX_WORDS : 0));
  }

  /** The groups' numbers, in order. */
  static long[] of(GroupTable table, List<Field> keys) {
    List<KeyWord> words = new ArrayList<>();
    for (int k = 0; k < keys.size(); k++) {
      int[] ranks = table.dictionary(k) == null ? null : ranks(table.dictionary(k));
      words.addAll(wordsOf(table, keys.get(k), ranks));
    }
    return RadixSort.sort(table.size(), words, null);
  }

  private static List<KeyWord> wordsOf(GroupTable table, Field key, int[] ranks) {
    KeyWord isPresent = new KeyWord(true);
    KeyWord value = new KeyWord(true);
    for (int group = 0; group < table.size(); group++) {
      long[] page = table.page(group);
      int at = table.start(group);
      boolean isNull = key.isNull(page, at);
      isPresent.set(group, isNull ? 0 : 1);
      if (!isNull) {
        value.set(group, ranks == null ? key.get(page, at) : ranks[(int) key.get(page, at)]);
      }
    }
    return List.of(isPresent, value);
  }

  /** For each handle, how many of the dictionary's values come before its own. */
  private static int[] ranks(KeyDictionary values) {
    List<KeyWord> prefix = new ArrayList<>();
    for (int w = 0; w < PREFIX_WORDS; w++) {
      KeyWord word = new KeyWord(true);
      for (int handle = 0; handle < values.size(); handle++) {
        word.set(handle, orderedWord(values, handle, w));
      }
      prefix.add(word);
    }
    long[] sorted = RadixSort.sort(values.size(), prefix, (a, b) -> compare(values, a, b));
    int[] ranks = new int[sorted.length];
    for (int rank = 0; rank < sorted.length; rank++) {
      ranks[(int) sorted[rank]] = rank;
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
