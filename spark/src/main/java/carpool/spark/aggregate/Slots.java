package carpool.spark.aggregate;

/**
 * The index of a hash table with linear probing. A slot holds an entry's hash above its number plus
 * one, or else zero. The top bits of a hash choose the slot, so growing reads and writes in order.
 */
final class Slots {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int FIRST_BITS = 8;

  /** Below this a table stays in the processor's cache, and needs no loads ahead of time. */
  private static final int CACHED_SLOTS = 16 << 10;

  private long[] slots = new long[1 << FIRST_BITS];
  private int shift = Integer.SIZE - FIRST_BITS;

  static int hash(long[] words, int from, int count) {
    long hash = 0;
    for (int i = 0; i < count; i++) {
      hash = (hash ^ words[from + i]) * MULTIPLIER;
      hash ^= hash >>> 32;
    }
    return (int) (hash * MULTIPLIER >>> 32);
  }

  static boolean areEqual(long[] a, int aFrom, long[] b, int bFrom, int count) {
    long differences = 0;
    for (int i = 0; i < count; i++) {
      differences |= a[aFrom + i] ^ b[bFrom + i];
    }
    return differences == 0;
  }

  int first(int hash) {
    return hash >>> shift;
  }

  int after(int slot) {
    return slot + 1 & slots.length - 1;
  }

  /** The number of the slot's entry, or -1 if it is empty. */
  int entry(int slot) {
    return (int) slots[slot] - 1;
  }

  /**
   * The entry in the hash's first slot if it has that hash, and otherwise -1. No branch is taken.
   */
  int likelyEntry(int hash) {
    long slot = slots[first(hash)];
    long difference = slot >>> 32 ^ Integer.toUnsignedLong(hash);
    return (int) (slot & difference - 1 >> 63) - 1;
  }

  int hashAt(int slot) {
    return (int) (slots[slot] >>> 32);
  }

  void put(int slot, int hash, int entry) {
    slots[slot] = (long) hash << 32 | entry + 1;
  }

  boolean outgrowsCache() {
    return slots.length > CACHED_SLOTS;
  }

  /** Grows until so many entries fill at most half of the slots. */
  void makeRoom(int entries) {
    if (entries <= slots.length / 2) {
      return;
    }
    long[] old = slots;
    slots = new long[Math.toIntExact(slotsFor(entries))];
    shift = Integer.numberOfLeadingZeros(slots.length) + 1;
    for (long filled : old) {
      if (filled != 0) {
        int slot = first((int) (filled >>> 32));
        while (slots[slot] != 0) {
          slot = after(slot);
        }
        slots[slot] = filled;
      }
    }
  }

  static long bytesFor(int entries) {
    return Long.BYTES * slotsFor(entries);
  }

  private static long slotsFor(int entries) {
    return Long.highestOneBit(4L * entries - 1);
  }
}
