package carpool.node.store;

import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;

/**
 * How long a read or a write goes on asking nodes that do not answer, where it cannot do without
 * them. When a node is cut off, all others look silent from there. The window outlasts a brief cut,
 * and the time in which a driver that stays cut off is replaced. Used by one thread.
 */
public final class RetryWindow {
  private static final long LENGTH_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long PAUSE_MILLIS = 500;

  private Long openedAtNanos;

  /**
   * Pauses before another try, or returns false if it is time to give up. The first call opens the
   * window.
   *
   * @throws CancellationException if this thread is interrupted
   */
  public boolean awaitRetry() {
    if (openedAtNanos == null) {
      openedAtNanos = System.nanoTime();
    }
    if (System.nanoTime() - openedAtNanos > LENGTH_NANOS) {
      return false;
    }
    try {
      Thread.sleep(PAUSE_MILLIS);
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
