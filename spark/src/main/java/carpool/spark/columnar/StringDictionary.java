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

  /** Returns false if too few strings repeat for a dictionary to pay. */
  boolean build(byte[] bytes, long[] spans, int count) {
    int tableBits = Buffers.bits(count) + 1;
    table = Buffers.atLeast(table, 1 << tableBits);
    Arrays.fill(table, 0, 1 << tableBits, 0);
    hashes = Buffers.atLeast(hashes, count);
    entries = Buffers.atLeast(entries, count);
    codes = Buffers.atLeast(codes, count);
    size = 0;
    int trial = Math.min(count, TRIAL_STRINGS);
    return add(bytes, spans, 0, trial, tableBits)
        && size <= trial - trial / 32
        && add(bytes, spans, trial, count, tableBits)
        && size < count - count / 4;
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

  private boolean add(byte[] bytes, long[] spans, int from, int to, int tableBits) {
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
