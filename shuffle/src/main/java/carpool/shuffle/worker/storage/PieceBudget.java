package carpool.shuffle.worker.storage;

import carpool.link.RefusedException;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.PieceCosts;
import java.util.function.BooleanSupplier;

/**
 * The part of a daemon's heap that the lists of all its stages' pieces may take. A stage that would
 * exceed it is refused as if the disk were full, so that the daemon lives on. Thread-safe.
 */
public final class PieceBudget {
  /** The rest of a heap is for new objects, and for the collector to work in. */
  private static final double USABLE_SHARE = 0.6;

  /**
   * Stages that take under 1/64 of the limit may exceed it by 1/8, so large ones can't stop them.
   */
  private static final int SMALL_STAGE_DIVISOR = 64;

  private static final int HEADROOM_DIVISOR = 8;

  /** Unused stages go before the limit is reached, since others may take room at the same time. */
  private static final double EVICTION_SHARE = 0.75;

  private final long limitBytes;
  private long usedBytes;
  private volatile BooleanSupplier evictOldest = () -> false;

  /**
   * @param limitBytes 0 for no limit
   */
  public PieceBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** The limit for a process with so much heap beside its buffers. */
  public static long limitFor(long heapBytes) {
    return Math.max(1, (long) (heapBytes * USABLE_SHARE));
  }

  public long limitBytes() {
    return limitBytes;
  }

  /**
   * @param evictOldest deletes an unused stage, or returns false if there is none
   */
  void evictWith(BooleanSupplier evictOldest) {
    this.evictOldest = evictOldest;
  }

  private synchronized boolean isShortOf(long moreBytes) {
    return limitBytes > 0 && usedBytes + moreBytes > EVICTION_SHARE * limitBytes;
  }

  /** What one stage has taken. */
  public final class Account {
    private long bytes;
    private boolean isClosed;

    /** Evicts unused stages, if need be. Call it before {@link #add}, without any stage's lock. */
    void makeRoomFor(long moreBytes) {
      boolean hasEvicted = true;
      while (hasEvicted && isShortOf(moreBytes)) {
        hasEvicted = evictOldest.getAsBoolean();
      }
    }

    /** Takes so many bytes more, or gives some back if the number is negative. */
    void add(long moreBytes) {
      synchronized (PieceBudget.this) {
        if (isClosed) {
          return;
        }
        boolean isSmall = bytes + moreBytes <= limitBytes / SMALL_STAGE_DIVISOR;
        long allowedBytes = limitBytes + (isSmall ? limitBytes / HEADROOM_DIVISOR : 0);
        if (limitBytes > 0 && moreBytes > 0 && usedBytes + moreBytes > allowedBytes) {
          String message =
              "the lists of its stages' pieces fill the %d MB that a daemon has for them. Run fewer"
                  + " such jobs at once, or make them smaller. %s";
          throw new RefusedException(
              DiskBudget.FULL, message.formatted(limitBytes >> 20, PieceCosts.ADVICE));
        }
        bytes += moreBytes;
        usedBytes += moreBytes;
      }
    }

    void close() {
      synchronized (PieceBudget.this) {
        add(-bytes);
        isClosed = true;
      }
    }
  }
}
