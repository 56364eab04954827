package carpool.spark.aggregate;

import java.util.Arrays;

/**
 * The index of a hash table with linear probing. A slot holds an entry's hash above its number plus
 * one, or else zero. The top bits of a hash choose the slot, so growing reads and writes in order.
 */
final class Slots {
  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final int FIRST_BITS = 8;

  /** Most keys have no more words than this, and entering a loop would cost more than they do. */
  private static final int UNROLLED_WORDS = 3;

  /** Below this a table stays in the processor's cache, and needs no loads ahead of time. */
  private static final int CACHED_SLOTS = 16 << 10;

  private long[] slots = new long[1 << FIRST_BITS];
  private int shift = Integer.SIZE - FIRST_BITS;

  static int hash(long[] words, int from, int count) {
    long hash = count > 0 ? mix(words[from]) : 0;
    hash = count > 1 ? mix(hash ^ words[from + 1]) : hash;
    hash = count > 2 ? mix(hash ^ words[from + 2]) : hash;
    for (int i = UNROLLED_WORDS; i < count; i++) {
      hash = mix(hash ^ words[from + i]);
    }
    return (int) (hash * MULTIPLIER >>> 32);
  }

  private static long mix(long word) {
    long product = word * MULTIPLIER;
    return product ^ product >>> 32;
  }

  static boolean areEqual(long[] a, int aFrom, long[] b, int bFrom, int count) {
    long differences = count > 0 ? a[aFrom] ^ b[bFrom] : 0;
    differences |= count > 1 ? a[aFrom + 1] ^ b[bFrom + 1] : 0;
    differences |= count > 2 ? a[aFrom + 2] ^ b[bFrom + 2] : 0;
    for (int i = UNROLLED_WORDS; i < count; i++) {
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
    clear(entries);
    for (int i = 0, count = closeGaps(old); i < count; i++) {
      add((int) (old[i] >>> 32), (int) old[i] - 1);
    }
  }

  /** Empties it, and gives it room for so many entries. */
  void clear(int entries) {
    if (slots.length == slotsFor(entries)) {
      Arrays.fill(slots, 0);
    } else {
      slots = new long[Math.toIntExact(slotsFor(entries))];
      shift = Integer.numberOfLeadingZeros(slots.length) + 1;
    }
  }

  /** For an entry that is not there yet. */
  void add(int hash, int entry) {
    int slot = first(hash);
    while (slots[slot] != 0) {
      slot = after(slot);
    }
    put(slot, hash, entry);
  }

  /** Moves the filled slots to the front and counts them, without a branch to mispredict. */
  private static int closeGaps(long[] slots) {
    int count = 0;
    for (long slot : slots) {
      slots[count] = slot;
      count += (int) ((slot | -slot) >>> 63);
    }
    return count;
  }

  static long bytesFor(int entries) {
    return Long.BYTES * slotsFor(entries);
  }

  private static long slotsFor(int entries) {
    return Long.highestOneBit(4L * entries - 1);
  }
}
