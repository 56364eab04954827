package carpool.link.udp;

import carpool.link.FrameHandler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded queue between the socket and the {@link FrameHandler}, so that a handler that waits for
 * the disk does not overflow the kernel's small buffer. Thread-safe.
 */
final class Inbox {
  static final int CAPACITY_BYTES = 32 << 20;
  static final int BUSY_BYTES = 4 << 20;
  private static final int FILLING_BYTES = 8 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);
  private static final long HOPELESS_LAG_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long STUCK_LAG_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private record Entry(byte[] payload, long arrivalNanos) {
    int bytes() {
      return payload.length + ENTRY_OVERHEAD_BYTES;
    }
  }

  private record Waiter(long afterEntries, Runnable task) {}

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final Queue<Entry> entries = new ArrayDeque<>();
  private long offered;
  private long handled;
  private int bytes;
  private boolean closed;

  /** Drops the payload if there is no room. Call {@link #flush} after a batch of these. */
  synchronized void offer(byte[] payload, long nowNanos) {
    Entry entry = new Entry(payload, nowNanos);
    if (bytes + entry.bytes() <= CAPACITY_BYTES) {
      entries.add(entry);
      offered++;
      bytes += entry.bytes();
    }
  }

  /** Wakes the handler's thread, which is too costly to do for each frame. */
  synchronized void flush() {
    if (!entries.isEmpty()) {
      notifyAll();
    }
  }

  /**
   * Whether frames will soon be dropped, unless the senders stop. A node whose disk has all but
   * stopped does not say so, because their frames for sound nodes would wait behind its own.
   */
  synchronized boolean isFillingUp(long nowNanos) {
    return bytes > FILLING_BYTES && nowNanos - entries.element().arrivalNanos < STUCK_LAG_NANOS;
  }

  /**
   * Whether senders should slow down. A node that is far behind does not ask them to, for it must
   * not set the pace by itself. It says that it {@link #isFillingUp}, and the senders decide.
   */
  synchronized boolean isBusy(long nowNanos) {
    return bytes > BUSY_BYTES && nowNanos - entries.element().arrivalNanos < HOPELESS_LAG_NANOS;
  }

  /** Runs a short task once all that is queued now has been handled. */
  synchronized void afterQueued(Runnable task) {
    waiters.add(new Waiter(offered, task));
    runDueWaiters();
  }

  private synchronized void onHandled() {
    handled++;
    runDueWaiters();
  }

  private void runDueWaiters() {
    while (!waiters.isEmpty() && waiters.element().afterEntries <= handled) {
      waiters.remove().task.run();
    }
  }

  /** Delivers frames until closed. */
  void run(FrameHandler handler) {
    try {
      for (byte[] payload = take(); payload != null; payload = take()) {
        try {
          handler.onFrame(payload);
        } catch (RuntimeException e) {
          LOG.warn("A frame's handler failed", e);
        }
        onHandled();
      }
    } catch (InterruptedException e) {
      close();
    }
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  private synchronized byte[] take() throws InterruptedException {
    while (!closed && entries.isEmpty()) {
      wait();
    }
    return closed ? null : poll();
  }

  /** Null if it is empty. */
  synchronized byte[] poll() {
    Entry entry = entries.poll();
    if (entry == null) {
      return null;
    }
    bytes -= entry.bytes();
    return entry.payload;
  }
}
