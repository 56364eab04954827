package carpool.spark.output;

import carpool.spark.columnar.Spans;
import java.util.List;
import java.util.Optional;

/**
 * The distinct values of a column in one row group. They are sorted, which puts like next to like
 * for zstd.
 *
 * @param ids for each value, by its index in the array of values, which entry it is
 * @param idBits how wide an id is written
 */
record Dictionary(Values entries, int[] ids, int idBits) {
  /** Ids of more than two bytes gain too little to be worth the hashing. */
  private static final int MAX_ENTRIES = 1 << 16;

  /** Only values crafted to collide get this far; giving up keeps the time linear. */
  private static final int MAX_PROBES = 128;

  /** Building stops at this many entries if next to none of them has been repeated. */
  private static final int TRIAL_VALUES = 2048;

  private static final long MIX = 0x9e3779b97f4a7c15L;

  /** Empty if too few values repeat. */
  static Optional<Dictionary> of(Values values) {
    int maxEntries = Math.min(MAX_ENTRIES, values.count() / 2);
    int tableBits = Integer.SIZE - Integer.numberOfLeadingZeros(maxEntries) + 1;
    int[] table = new int[1 << tableBits];
    long[] entries = new long[maxEntries];
    int[] ids = new int[values.to()];
    long[] array = values.array();
    byte[] bytes = values.bytes();
    boolean spans = values.areSpans();
    int size = 0;
    for (int i = values.from(); i < values.to(); i++) {
      long value = array[i];
      long hash = spans ? Spans.hash(bytes, value) : (value ^ value >>> 32) * MIX;
      int slot = (int) (hash >>> (Long.SIZE - tableBits));
      for (int probes = 0; table[slot] != 0; slot = (slot + 1) & (table.length - 1)) {
        long entry = entries[table[slot] - 1];
        if (spans ? Spans.same(bytes, entry, value) : entry == value) {
          break;
        }
        if (++probes == MAX_PROBES) {
          return Optional.empty();
        }
      }
      if (table[slot] == 0) {
        if (size == maxEntries || (size == TRIAL_VALUES && i - values.from() < size + size / 64)) {
          return Optional.empty();
        }
        entries[size] = value;
        table[slot] = ++size;
      }
      ids[i] = table[slot] - 1;
    }
    return size == 0
        ? Optional.empty()
        : Optional.of(sorted(new Values(values.type(), entries, bytes, 0, size), ids));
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

  private static Dictionary sorted(Values entries, int[] ids) {
    int[] order = DictionaryOrder.of(entries);
    long[] sorted = new long[order.length];
    int[] newIds = new int[order.length];
    for (int i = 0; i < order.length; i++) {
      sorted[i] = entries.array()[order[i]];
      newIds[order[i]] = i;
    }
    for (int i = 0; i < ids.length; i++) {
      ids[i] = newIds[ids[i]];
    }
    return new Dictionary(
        new Values(entries.type(), sorted, entries.bytes(), 0, sorted.length),
        ids,
        Math.max(1, Integer.SIZE - Integer.numberOfLeadingZeros(sorted.length - 1)));
  }
}
