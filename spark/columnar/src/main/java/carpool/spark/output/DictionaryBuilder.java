package carpool.spark.output;

import carpool.spark.columnar.Spans;
import carpool.spark.columnar.text.ShortCopies;
import java.util.Arrays;
import java.util.Optional;

/** Makes one {@link Dictionary} after another. Each lasts until the next is asked for. */
final class DictionaryBuilder {
  /** Ids of more than two bytes gain too little to be worth the hashing. */
  private static final int MAX_ENTRIES = 1 << 16;

  /** Only values crafted to collide get this far; giving up keeps the time linear. */
  private static final int MAX_PROBES = 128;

  /** Building stops at this many entries if next to none of them has been repeated. */
  private static final int TRIAL_VALUES = 2048;

  /** So many values are hashed ahead, so that their cache misses in the table overlap. */
  private static final int BATCH_VALUES = 256;

  private static final long MIX = 0x9e3779b97f4a7c15L;

  /** Each slot has an entry's index plus one, or 0. */
  private int[] table = new int[0];

  private int tableBits;
  private long[] entries = new long[0];
  private int size;
  private int maxEntries;

  /** The entries' own copy of their strings, which stays in the cache while a column's does not. */
  private byte[] text = new byte[Spans.SLACK];

  private int textBytes;
  private int[] ids = new int[0];
  private final int[] slots = new int[BATCH_VALUES];

  /** Empty if too few values repeat. */
  Optional<Dictionary> of(Values values) {
    reset(values);
    for (int from = values.from(); from < values.to(); from += BATCH_VALUES) {
      int to = Math.min(values.to(), from + BATCH_VALUES);
      hash(values, from, to);
      if (!(values.areSpans() ? addStrings(values, from, to) : addNumbers(values, from, to))) {
        return Optional.empty();
      }
    }
    return size == 0 ? Optional.empty() : Optional.of(sorted(values));
  }

  private void reset(Values values) {
    maxEntries = Math.min(MAX_ENTRIES, values.count() / 2);
    tableBits = Integer.SIZE - Integer.numberOfLeadingZeros(maxEntries) + 1;
    if (table.length < 1 << tableBits) {
      table = new int[1 << tableBits];
    }
    Arrays.fill(table, 0, 1 << tableBits, 0);
    if (entries.length < maxEntries) {
      entries = new long[maxEntries];
    }
    if (ids.length < values.to()) {
      ids = new int[values.to()];
    }
    size = textBytes = 0;
  }

  /** Finds each value's first slot, and takes the entry there, or -1, as a guess at its id. */
  private void hash(Values values, int from, int to) {
    long[] array = values.array();
    int shift = Long.SIZE - tableBits;
    if (values.areSpans()) {
      for (int i = from; i < to; i++) {
        slots[i - from] = (int) (Spans.hash(values.bytes(), array[i]) >>> shift);
      }
    } else {
      for (int i = from; i < to; i++) {
        slots[i - from] = (int) ((array[i] ^ array[i] >>> 32) * MIX >>> shift);
      }
    }
    for (int i = from; i < to; i++) {
      ids[i] = table[slots[i - from]] - 1;
    }
  }

  private boolean addNumbers(Values values, int from, int to) {
    long[] array = values.array();
    for (int i = from; i < to; i++) {
      boolean isGuessed = ids[i] >= 0 && entries[ids[i]] == array[i];
      if (!isGuessed && !probe(values, i, slots[i - from])) {
        return false;
      }
    }
    return true;
  }

  private boolean addStrings(Values values, int from, int to) {
    long[] array = values.array();
    byte[] bytes = values.bytes();
    for (int i = from; i < to; i++) {
      boolean isGuessed = ids[i] >= 0 && Spans.same(text, entries[ids[i]], bytes, array[i]);
      if (!isGuessed && !probe(values, i, slots[i - from])) {
        return false;
      }
    }
    return true;
  }

  /** Finds or adds the value at this index, and sets its id. Returns false to give up. */
  private boolean probe(Values values, int index, int firstSlot) {
    long value = values.array()[index];
    boolean isSpan = values.areSpans();
    int slot = firstSlot;
    for (int probes = 0; table[slot] != 0; slot = slot + 1 & (1 << tableBits) - 1) {
      long entry = entries[table[slot] - 1];
      if (isSpan ? Spans.same(text, entry, values.bytes(), value) : entry == value) {
        ids[index] = table[slot] - 1;
        return true;
      }
      if (++probes == MAX_PROBES) {
        return false;
      }
    }
    if (size == maxEntries || size == TRIAL_VALUES && index - values.from() < size + size / 64) {
      return false;
    }
    entries[size] = isSpan ? copy(values.bytes(), value) : value;
    ids[index] = size;
    table[slot] = ++size;
    return true;
  }

  private long copy(byte[] bytes, long span) {
    int length = Spans.length(span);
    if (text.length - Spans.SLACK - textBytes < length) {
      text = Arrays.copyOf(text, Math.max(textBytes + length + Spans.SLACK, 2 * text.length));
    }
    ShortCopies.append(bytes, Spans.offset(span), text, textBytes, length);
    textBytes += length;
    return Spans.span(textBytes - length, length);
  }

  private Dictionary sorted(Values values) {
    int[] order = DictionaryOrder.of(new Values(values.type(), entries, text, 0, size));
    long[] sorted = new long[size];
    int[] newIds = new int[size];
    for (int i = 0; i < size; i++) {
      sorted[i] = entries[order[i]];
      newIds[order[i]] = i;
    }
    for (int i = values.from(); i < values.to(); i++) {
      ids[i] = newIds[ids[i]];
    }
    return new Dictionary(new Values(values.type(), sorted, text, 0, size), ids);
  }
}
