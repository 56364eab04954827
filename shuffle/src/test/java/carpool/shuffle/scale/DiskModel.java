package carpool.shuffle.scale;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Counts what a disk would do behind a page cache. The cache holds the blocks that were used last.
 * A read that misses it moves a whole block, as the kernel's read-ahead would. Writes wait until
 * they fill a tenth of the cache, and then go out in order. The disk seeks whenever a block does
 * not follow the one before it in the same file. Metadata and fragmentation are not counted.
 */
public final class DiskModel {
  /** What was asked of the file system, and what the disk did for it. */
  public static final class Counts {
    public long askedBytes;

    /** The calls that did not start where the one before had ended. */
    public long jumps;

    public long diskBytes;
    public long seeks;
  }

  private static final int BLOCK_BITS = 40;

  private final int blockBytes;
  private final long cacheBlocks;
  private final Map<Long, Boolean> cached = new LinkedHashMap<>(16, 0.75f, true);
  private final TreeMap<Long, Counts> dirty = new TreeMap<>();
  private final Map<String, Counts[]> countsByKind = new TreeMap<>();
  private final SortedMap<String, Counts> counts = new TreeMap<>();
  private String reader = "";
  private long lastBlock = -1;
  private long lastEnd = -1;

  public DiskModel(long cacheBytes, int blockBytes) {
    this.blockBytes = blockBytes;
    this.cacheBlocks = cacheBytes / blockBytes;
  }

  /** Says who does the reads from now on, as in "read by the daemon". */
  public void setReader(String name) {
    if (!name.equals(reader)) {
      reader = name;
      countsByKind.clear();
    }
  }

  /** By the kind of file and what was done to it. It first writes out all that waits. */
  public SortedMap<String, Counts> counts() {
    flush();
    counts.values().removeIf(each -> each.askedBytes == 0);
    countsByKind.clear();
    return counts;
  }

  void access(long file, String kind, long position, int length, boolean isWrite) {
    Counts its = countsByKind.computeIfAbsent(kind, this::countsOf)[isWrite ? 1 : 0];
    its.askedBytes += length;
    its.jumps += (file << BLOCK_BITS) + position == lastEnd ? 0 : 1;
    lastEnd = (file << BLOCK_BITS) + position + length;
    for (long at = position / blockBytes; at * blockBytes < position + length; at++) {
      long block = (file << BLOCK_BITS) + at;
      boolean isMissing = cached.put(block, true) == null;
      if (isWrite) {
        dirty.put(block, its);
      } else if (isMissing) {
        move(block, its);
      }
      if (cached.size() > cacheBlocks) {
        cached.remove(cached.keySet().iterator().next());
      }
    }
    if (dirty.size() > cacheBlocks / 10) {
      flush();
    }
  }

  private Counts[] countsOf(String kind) {
    return new Counts[] {
      counts.computeIfAbsent(kind + " read by " + reader, key -> new Counts()),
      counts.computeIfAbsent(kind + " written", key -> new Counts())
    };
  }

  /** What has not been written out by now never will be. */
  void delete(long file) {
    dirty.subMap(file << BLOCK_BITS, (file + 1) << BLOCK_BITS).clear();
  }

  private void flush() {
    dirty.forEach(this::move);
    dirty.clear();
  }

  private void move(long block, Counts its) {
    its.diskBytes += blockBytes;
    its.seeks += block == lastBlock + 1 ? 0 : 1;
    lastBlock = block;
  }
}
