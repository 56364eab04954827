package carpool.spark.aggregate;

import java.util.Arrays;
import java.util.List;

/**
 * The groups' records, numbered in the order of their first rows. They are kept in pages, so the
 * table grows without copying them.
 */
public final class GroupTable {
  private static final int PAGE_SHIFT = 9;
  static final int PAGE_GROUPS = 1 << PAGE_SHIFT;

  /** An index of so many groups stays in the cache. */
  private static final int MIN_GROUPS_TO_FORGET = 1024;

  /** A sparse index has few collisions to mispredict. */
  private static final int SPARE_ROOM_GROUPS = 3 * MIN_GROUPS_TO_FORGET;

  public final BufferBytes bufferBytes = new BufferBytes();

  private final List<Field> keys;
  private final Field sortedKey;
  private final int keyWords;
  private final int groupWords;

  /** For each key, or null if it is a number. */
  private final KeyDictionary[] dictionaries;

  /** Null once no more rows will come. */
  private Slots slots = new Slots();

  /** No row can belong to a group before this one, so those are not in the index. */
  private int firstIndexed;

  private int sizeToForgetAt = MIN_GROUPS_TO_FORGET;

  private long[][] pages = new long[4][];
  private int droppedPages;
  private int size;

  /** Stored so that the compiler keeps the loads that fill the cache. */
  private long touched;

  GroupTable(RecordLayout layout) {
    sortedKey = layout.sortedKey();
    keys = layout.keys();
    keyWords = layout.keyWords();
    groupWords = layout.groupWords();
    dictionaries = new KeyDictionary[keys.size()];
    Arrays.setAll(
        dictionaries, k -> keys.get(k).kind() == Field.Kind.BYTES ? new KeyDictionary() : null);
  }

  public int size() {
    return size;
  }

  public long[] page(int group) {
    return pages[group >>> PAGE_SHIFT];
  }

  /** Where the group's record starts in its page. */
  public int start(int group) {
    return (group & PAGE_GROUPS - 1) * groupWords;
  }

  /** The values of the key at this position in {@link RecordLayout#keys}. */
  public KeyDictionary dictionary(int key) {
    return dictionaries[key];
  }

  /** Sets the batch's groups, and adds those that are new with their buffers all zero. */
  void findGroups(RowBatch batch) {
    for (int k = 0; k < dictionaries.length; k++) {
      if (dictionaries[k] != null) {
        dictionaries[k].internAll(keys.get(k), batch);
      }
    }
    if (sortedKey != null && size >= sizeToForgetAt) {
      forgetFinishedGroups();
    }
    slots.makeRoom(size - firstIndexed + batch.size());
    hash(batch);
    if (slots.outgrowsCache()) {
      for (int i = 0; i < batch.size(); i++) {
        batch.groups[i] = slots.likelyEntry(batch.hashes[i]);
      }
      touch(batch.groups, batch.size());
    }
    probe(batch);
  }

  /** Leaves in the index only the groups with the latest value of the sorted key. */
  private void forgetFinishedGroups() {
    int first = size - 1;
    while (first > firstIndexed && haveSameSortedKey(first - 1, first)) {
      first--;
    }
    sizeToForgetAt = size + Math.max(MIN_GROUPS_TO_FORGET, size - first);
    if (first == firstIndexed) {
      return;
    }
    firstIndexed = first;
    slots.clear(size - first + SPARE_ROOM_GROUPS);
    for (int group = first; group < size; group++) {
      slots.add(Slots.hash(page(group), start(group), keyWords), group);
    }
  }

  private boolean haveSameSortedKey(int a, int b) {
    return sortedKey.get(page(a), start(a)) == sortedKey.get(page(b), start(b))
        && sortedKey.isNull(page(a), start(a)) == sortedKey.isNull(page(b), start(b));
  }

  private void hash(RowBatch batch) {
    for (int i = 0, at = 0; i < batch.size(); i++, at += batch.rowWords) {
      batch.hashes[i] = Slots.hash(batch.rows, at, keyWords);
    }
  }

  /** Loads these groups in a tight loop, where many cache misses overlap. It skips any -1. */
  void touch(int[] groups, int count) {
    long sum = 0;
    for (int i = 0; size > 0 && i < count; i++) {
      int group = Math.max(0, groups[i]);
      sum += page(group)[start(group)] + page(group)[start(group) + groupWords - 1];
    }
    touched += sum;
  }

  private void probe(RowBatch batch) {
    for (int i = 0, at = 0; i < batch.size(); i++, at += batch.rowWords) {
      int hash = batch.hashes[i];
      int slot = slots.first(hash);
      int group = slots.entry(slot);
      while (group >= 0 && (slots.hashAt(slot) != hash || !hasKeys(group, batch.rows, at))) {
        slot = slots.after(slot);
        group = slots.entry(slot);
      }
      if (group < 0) {
        group = append(batch.rows, at);
        slots.put(slot, hash, group);
      }
      batch.groups[i] = group;
    }
  }

  /** The record's keys must have this table's handles. */
  boolean hasKeys(int group, long[] records, int at) {
    return Slots.areEqual(page(group), start(group), records, at, keyWords);
  }

  /** Adds a group with the record's keys, but not to the index. */
  int append(long[] records, int at) {
    int group = size++;
    if (group % PAGE_GROUPS == 0) {
      addPage(group >>> PAGE_SHIFT);
    }
    long[] page = page(group);
    int start = start(group);
    for (int w = 0; w < keyWords; w++) {
      page[start + w] = records[at + w];
    }
    return group;
  }

  private void addPage(int number) {
    if (number == pages.length) {
      pages = Arrays.copyOf(pages, 2 * number);
    }
    pages[number] = new long[PAGE_GROUPS * groupWords];
  }

  /** After this no group can be looked up. */
  void dropIndex() {
    slots = null;
  }

  /** Frees the pages that hold only earlier groups. */
  void dropPagesBefore(int group) {
    while (droppedPages < group >>> PAGE_SHIFT) {
      pages[droppedPages++] = null;
    }
  }

  /** With the room that one more batch may need in the index. */
  long bytes() {
    long pageCount = (size + PAGE_GROUPS - 1 >>> PAGE_SHIFT) - droppedPages;
    long bytes = pageCount * PAGE_GROUPS * groupWords * Long.BYTES + bufferBytes.bytes();
    for (KeyDictionary dictionary : dictionaries) {
      bytes += dictionary == null ? 0 : dictionary.bytes();
    }
    return bytes + (slots == null ? 0 : Slots.bytesFor(size - firstIndexed + RowBatch.ROWS));
  }
}
