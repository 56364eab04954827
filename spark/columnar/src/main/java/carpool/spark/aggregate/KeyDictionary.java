package carpool.spark.aggregate;

import java.util.Arrays;

/** The distinct values of a key of any length. Their handles count from 0. */
public final class KeyDictionary extends ByteStore {
  private static final int MIN_PAGE_WORDS = 128;
  private static final int MAX_PAGE_WORDS = 64 << 10;

  private final Slots slots = new Slots();
  private long[][] pages = new long[4][];
  private int pageCount;
  private int pageUsed;
  private long pageWords;

  /** Each value's page, above its start. */
  private long[] addresses = new long[64];

  private int size;

  /** Stored so that the compiler keeps the loads that fill the cache. */
  private long touched;

  /** Replaces the key's handle in each row of the batch by its handle here. */
  void internAll(Field key, RowBatch batch) {
    slots.makeRoom(size + batch.size());
    long[] values = batch.bytes.array(0);
    int[] hashes = batch.hashes;
    for (int i = 0, at = 0; i < batch.size(); i++, at += batch.rowWords) {
      if (!key.isNull(batch.rows, at)) {
        int start = (int) key.get(batch.rows, at);
        hashes[i] = Slots.hash(values, start, wordsFor(values[start]));
      }
    }
    if (slots.outgrowsCache()) {
      touch(batch);
    }
    for (int i = 0, at = 0; i < batch.size(); i++, at += batch.rowWords) {
      if (!key.isNull(batch.rows, at)) {
        key.set(batch.rows, at, intern(values, (int) key.get(batch.rows, at), hashes[i]));
      }
    }
  }

  /** Loads what the probes will need in tight loops, where many cache misses overlap. */
  private void touch(RowBatch batch) {
    int[] likely = batch.groups;
    for (int i = 0; i < batch.size(); i++) {
      likely[i] = slots.entry(slots.first(batch.hashes[i]));
    }
    long sum = 0;
    for (int i = 0; i < batch.size(); i++) {
      sum += likely[i] < 0 ? 0 : length(likely[i]);
    }
    touched += sum;
  }

  /** The handle here of one value of another store. */
  int intern(ByteStore source, int handle) {
    slots.makeRoom(size + 1);
    long[] values = source.array(handle);
    int start = source.start(handle);
    return intern(values, start, Slots.hash(values, start, wordsFor(values[start])));
  }

  private int intern(long[] values, int start, int hash) {
    int words = wordsFor(values[start]);
    int slot = slots.first(hash);
    for (int entry; (entry = slots.entry(slot)) >= 0; slot = slots.after(slot)) {
      if (slots.hashAt(slot) == hash
          && length(entry) == values[start]
          && Slots.areEqual(values, start, array(entry), start(entry), words)) {
        return entry;
      }
    }
    slots.put(slot, hash, size);
    return append(values, start, words);
  }

  private int append(long[] values, int start, int words) {
    if (pageCount == 0 || words > pages[pageCount - 1].length - pageUsed) {
      addPage(words);
    }
    if (size == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * size);
    }
    System.arraycopy(values, start, pages[pageCount - 1], pageUsed, words);
    addresses[size] = (long) (pageCount - 1) << 32 | pageUsed;
    pageUsed += words;
    return size++;
  }

  private void addPage(int neededWords) {
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    int usualWords = (int) Math.min(MAX_PAGE_WORDS, Math.max(MIN_PAGE_WORDS, pageWords));
    pages[pageCount] = new long[Math.max(neededWords, usualWords)];
    pageWords += pages[pageCount++].length;
    pageUsed = 0;
  }

  int size() {
    return size;
  }

  /** With the room that one more batch may need. */
  long bytes() {
    return Long.BYTES * (pageWords + addresses.length) + Slots.bytesFor(size + RowBatch.ROWS);
  }

  @Override
  long[] array(int handle) {
    return pages[(int) (addresses[handle] >>> 32)];
  }

  @Override
  int start(int handle) {
    return (int) addresses[handle];
  }
}
