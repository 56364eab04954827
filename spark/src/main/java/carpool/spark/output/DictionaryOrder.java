package carpool.spark.output;

import carpool.spark.columnar.Spans;
import carpool.spark.sort.KeyWord;
import carpool.spark.sort.RadixSort;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts a dictionary's entries so that similar ones are close. The order decides a file's bytes,
 * and is not SQL's: doubles compare by their bits, and strings by signed bytes.
 */
final class DictionaryOrder {
  /** Strings that tie in this many words after the common prefix are compared byte by byte. */
  private static final int STRING_WORDS = 3;

  /** Flipping these bits makes signed bytes compare as unsigned ones. */
  private static final long SIGN_BITS = 0x8080808080808080L;

  private DictionaryOrder() {}

  /** Returns the indexes of the entries in sorted order. The entries must start at index 0. */
  static long[] of(Values entries) {
    return entries.areSpans() ? ofStrings(entries) : ofNumbers(entries);
  }

  private static long[] ofNumbers(Values entries) {
    KeyWord key = new KeyWord(true);
    for (int i = 0; i < entries.count(); i++) {
      key.set(i, entries.array()[i]);
    }
    return RadixSort.sort(entries.count(), List.of(key), null);
  }

  private static long[] ofStrings(Values entries) {
    long[] spans = entries.array();
    byte[] bytes = entries.bytes();
    List<KeyWord> keys = new ArrayList<>();
    for (int skipped = commonPrefix(entries); keys.size() < STRING_WORDS; skipped += Long.BYTES) {
      KeyWord key = new KeyWord(true);
      for (int i = 0; i < entries.count(); i++) {
        key.set(i, Spans.sortKey(bytes, spans[i], skipped, SIGN_BITS));
      }
      keys.add(key);
    }
    return RadixSort.sort(entries.count(), keys, (a, b) -> compare(bytes, spans[a], spans[b]));
  }

  /** Returns the number of bytes that all the entries begin with. */
  private static int commonPrefix(Values entries) {
    long[] spans = entries.array();
    byte[] bytes = entries.bytes();
    int first = Spans.offset(spans[0]);
    int common = Spans.length(spans[0]);
    for (int i = 1; i < entries.count() && common > 0; i++) {
      int mismatch =
          Arrays.mismatch(
              bytes, first, first + common, bytes, Spans.offset(spans[i]), Spans.end(spans[i]));
      common = mismatch < 0 ? common : mismatch;
    }
    return common;
  }

  private static int compare(byte[] bytes, long a, long b) {
    return Arrays.compare(
        bytes, Spans.offset(a), Spans.end(a), bytes, Spans.offset(b), Spans.end(b));
  }
}
