package carpool.spark.columnar;

import static carpool.spark.columnar.Spans.length;
import static carpool.spark.columnar.Spans.offset;

import java.util.Arrays;

/**
 * Keeps one copy of each distinct string of a column, so that equal strings have equal spans. Each
 * copy follows an int of scratch space, with which {@link StringDictionary} builds a block's
 * dictionary and hashes nothing. The interner stops for good where too few strings repeat.
 */
final class StringInterner {
  /** The scratch space before each string, which is 0 between uses. */
  static final int MARK_BYTES = Integer.BYTES;

  /** So many strings keep the table within the second-level cache. */
  private static final int MAX_ENTRIES = 1 << 15;

  private static final int MAX_STRING_BYTES = 1 << 16;

  /** It stops if nearly all of the first few strings differ, or over half of many. */
  private static final int FEW_STRINGS = 512;

  private static final int MANY_STRINGS = 8192;

  /** Only strings crafted to collide get this far; stopping keeps the time linear. */
  private static final int MAX_PROBES = 128;

  /** No copy has this span, since each follows its mark. */
  private static final long NONE = 0;

  private final TextBuffer text;
  private final int maxEntries;
  private long[] entries = new long[16];
  private int[] hashes = new int[entries.length];
  private int size;
  private int offered;
  private boolean isActive = true;

  StringInterner(TextBuffer text, int maxEntries) {
    this.text = text;
    this.maxEntries = Math.min(maxEntries, MAX_ENTRIES);
  }

  boolean isActive() {
    return isActive;
  }

  /**
   * Replaces spans of the source by those of their copies. Returns {@code to}, or else the first
   * span that it has left, because it has stopped.
   *
   * @param repeatsSpans whether equal strings mostly have one span, which is then hashed only once
   */
  int internAll(byte[] source, long[] spans, int from, int to, boolean repeatsSpans) {
    int done =
        repeatsSpans
            ? internEachSpan(source, spans, from, to)
            : internEach(source, spans, from, to);
    offered += to - from;
    if (done < to) {
      isActive = false;
      entries = null;
      hashes = null;
    }
    return done;
  }

  private int internEach(byte[] source, long[] spans, int from, int to) {
    for (int i = from; i < to; i++) {
      long copy = intern(source, spans[i], i - from);
      if (copy == NONE) {
        return i;
      }
      spans[i] = copy;
    }
    return to;
  }

  private int internEachSpan(byte[] source, long[] spans, int from, int to) {
    SpanMap copies = text.emptySpanMap(to - from);
    for (int i = from; i < to; i++) {
      long span = spans[i];
      long copy = copies.get(span);
      if (copy == NONE) {
        copy = intern(source, span, i - from);
        if (copy == NONE) {
          return i;
        }
        copies.put(span, copy);
      }
      spans[i] = copy;
    }
    return to;
  }

  /** Returns {@link #NONE} to stop. */
  private long intern(byte[] source, long span, int stringsBefore) {
    if (length(span) == 0) {
      return TextBuffer.EMPTY;
    }
    if (length(span) > MAX_STRING_BYTES) {
      return NONE;
    }
    int hash = (int) (Spans.hash(source, span) >>> Integer.SIZE);
    int mask = entries.length - 1;
    int slot = slotOf(hash, entries.length);
    for (int probes = 0; entries[slot] != NONE; slot = (slot + 1) & mask) {
      if (hashes[slot] == hash && Spans.same(source, span, text.bytes(), entries[slot])) {
        return entries[slot];
      }
      if (++probes == MAX_PROBES) {
        return NONE;
      }
    }
    return pays(offered + stringsBefore) ? add(source, span, hash, slot) : NONE;
  }

  private boolean pays(int strings) {
    return size < maxEntries
        && (strings < FEW_STRINGS || size <= strings - strings / 32)
        && (strings < MANY_STRINGS || size <= strings / 2);
  }

  private long add(byte[] source, long span, int hash, int slot) {
    long copy = text.addMarked(source, span);
    entries[slot] = copy;
    hashes[slot] = hash;
    if (2 * ++size > entries.length) {
      grow();
    }
    return copy;
  }

  private void grow() {
    long[] grownEntries = new long[2 * entries.length];
    int[] grownHashes = new int[grownEntries.length];
    for (int i = 0; i < entries.length; i++) {
      if (entries[i] != NONE) {
        int slot = slotOf(hashes[i], grownEntries.length);
        while (grownEntries[slot] != NONE) {
          slot = (slot + 1) & (grownEntries.length - 1);
        }
        grownEntries[slot] = entries[i];
        grownHashes[slot] = hashes[i];
      }
    }
    entries = grownEntries;
    hashes = grownHashes;
  }

  /** The hash's high bits, for a number of slots that is a power of two. */
  private static int slotOf(int hash, int slots) {
    return hash >>> Integer.numberOfLeadingZeros(slots - 1);
  }

  /** Remembers the copy of each span of one decoded block. */
  static final class SpanMap {
    private static final long MIX = 0x9e3779b97f4a7c15L;

    /** By slot, the place of a span in {@link #pairs}, or 0. */
    private int[] table = new int[0];

    /** From place 2 on, each span and then its copy. */
    private long[] pairs = new long[2];

    private int used;
    private int tableBits;

    /** Empties it, for at most so many spans. */
    void reset(int spans) {
      tableBits = Buffers.bits(spans) + 1;
      table = Buffers.atLeast(table, 1 << tableBits);
      Arrays.fill(table, 0, 1 << tableBits, 0);
      pairs = Buffers.atLeast(pairs, 2 * spans + 2);
      pairs[1] = NONE;
      used = 2;
    }

    long get(long span) {
      return pairs[table[find(span)] + 1];
    }

    void put(long span, long copy) {
      table[find(span)] = used;
      pairs[used++] = span;
      pairs[used++] = copy;
    }

    private int find(long span) {
      int slot = (int) ((offset(span) * MIX) >>> (Long.SIZE - tableBits));
      while (table[slot] != 0 && pairs[table[slot]] != span) {
        slot = (slot + 1) & ((1 << tableBits) - 1);
      }
      return slot;
    }
  }
}
