package carpool.spark.columnar;

import java.util.Arrays;

/** Finds the distinct strings of a column, in the order of their first use. */
final class StringDictionary {
  /** The code of a string's first use. A later use has its entry's number, counted from 1. */
  static final int NEW = 0;

  /** If nearly all of this many strings differ, the rest are not worth hashing. */
  private static final int TRIAL_STRINGS = 512;

  /** Only strings crafted to collide get this far; giving up keeps the time linear. */
  private static final int MAX_PROBES = 64;

  private int[] table = new int[0];
  private long[] hashes = new long[0];
  private long[] entries = new long[0];
  private long[] codes = new long[0];
  private int size;
  private int tableBits;

  /**
   * Returns false if too few strings repeat for a dictionary to pay.
   *
   * @param isInterned whether they all came from one {@link StringInterner}
   */
  boolean build(byte[] bytes, long[] spans, int count, boolean isInterned) {
    entries = Buffers.atLeast(entries, count);
    codes = Buffers.atLeast(codes, count);
    size = 0;
    if (!isInterned) {
      tableBits = Buffers.bits(count) + 1;
      table = Buffers.atLeast(table, 1 << tableBits);
      Arrays.fill(table, 0, 1 << tableBits, 0);
      hashes = Buffers.atLeast(hashes, count);
    }
    int trial = Math.min(count, TRIAL_STRINGS);
    boolean pays =
        add(bytes, spans, 0, trial, isInterned)
            && size <= trial - trial / 32
            && add(bytes, spans, trial, count, isInterned)
            && size < count - count / 4;
    for (int i = 0; isInterned && i < size; i++) {
      Buffers.putInt(bytes, markOf(entries[i]), NEW);
    }
    return pays;
  }

  int size() {
    return size;
  }

  /** The distinct strings, as spans of the bytes given. */
  long[] entries() {
    return entries;
  }

  /** One code for each string given. */
  long[] codes() {
    return codes;
  }

  private boolean add(byte[] bytes, long[] spans, int from, int to, boolean isInterned) {
    if (!isInterned) {
      return addByHash(bytes, spans, from, to);
    }
    addByMark(bytes, spans, from, to);
    return true;
  }

  /** Keeps each string's code in its mark, without a branch that first uses would confuse. */
  private void addByMark(byte[] bytes, long[] spans, int from, int to) {
    int size = this.size;
    for (int i = from; i < to; i++) {
      int mark = markOf(spans[i]);
      int code = Buffers.getInt(bytes, mark);
      int isNew = code - 1 >>> 31;
      entries[size] = spans[i];
      size += isNew;
      Buffers.putInt(bytes, mark, code | size & -isNew);
      codes[i] = code;
    }
    this.size = size;
  }

  private static int markOf(long interned) {
    return Spans.offset(interned) - StringInterner.MARK_BYTES;
  }

  private boolean addByHash(byte[] bytes, long[] spans, int from, int to) {
    int tableBits = this.tableBits;
    int mask = (1 << tableBits) - 1;
    for (int i = from; i < to; i++) {
      long span = spans[i];
      long hash = Spans.hash(bytes, span);
      int slot = (int) (hash >>> (Long.SIZE - tableBits));
      int code = table[slot];
      int probes = 0;
      while (code != NEW
          && !(hashes[code - 1] == hash && Spans.same(bytes, entries[code - 1], span))) {
        if (++probes == MAX_PROBES) {
          return false;
        }
        slot = (slot + 1) & mask;
        code = table[slot];
      }
      if (code == NEW) {
        hashes[size] = hash;
        entries[size] = span;
        table[slot] = ++size;
      }
      codes[i] = code;
    }
    return true;
  }
}
