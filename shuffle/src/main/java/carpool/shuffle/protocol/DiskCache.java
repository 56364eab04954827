package carpool.shuffle.protocol;

/** Files that count against a {@link DiskBudget} only until others need the room. Thread-safe. */
public interface DiskCache {
  DiskCache NONE =
      new DiskCache() {
        @Override
        public long evictableBytes() {
          return 0;
        }

        @Override
        public boolean evictOldest() {
          return false;
        }
      };

  long evictableBytes();

  /** Deletes what has been unused for longest, and releases its bytes. False if there is none. */
  boolean evictOldest();

  /** Both caches as one. The other loses files only once this one has none left to lose. */
  default DiskCache andThen(DiskCache other) {
    DiskCache first = this;
    return new DiskCache() {
      @Override
      public long evictableBytes() {
        return first.evictableBytes() + other.evictableBytes();
      }

      @Override
      public boolean evictOldest() {
        return first.evictOldest() || other.evictOldest();
      }
    };
  }
}
