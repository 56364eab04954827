package carpool.shuffle.worker.rounds;

import carpool.shuffle.worker.rounds.FramePacker.Packed;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the link a few transmissions at a time, and makes the next ones as those complete. A node
 * of a wide pod is in tens of thousands of groups, which must not all be in memory. Thread-safe.
 */
final class FrameSender {
  /** Enough to fill a sender's congestion window even if each has a single frame. */
  private static final int MAX_QUEUED = 256;

  private final FramePacker packer;
  private final Iterator<Runnable> steps;
  private final CompletableFuture<Void> done = new CompletableFuture<>();
  private int queued;
  private boolean isFilling;
  private boolean isStopped;

  /**
   * @param steps each adds some records to the packer
   */
  FrameSender(FramePacker packer, Iterator<Runnable> steps) {
    this.packer = packer;
    this.steps = steps;
  }

  /** Completes once every frame has been acknowledged or given up. */
  CompletableFuture<Void> start() {
    fill();
    return done;
  }

  /** Nothing more is queued. */
  synchronized void stop() {
    isStopped = true;
  }

  private void fill() {
    boolean isDone;
    try {
      isDone = queueMore();
    } catch (RuntimeException e) {
      done.completeExceptionally(e);
      return;
    }
    if (isDone) {
      done.complete(null);
    }
  }

  /** Returns whether all is sent. */
  private synchronized boolean queueMore() {
    // A transmission may complete at once, on this thread. The loop below then carries on.
    if (isFilling) {
      return false;
    }
    isFilling = true;
    while (queued < MAX_QUEUED && !isStopped) {
      Packed next = next();
      if (next == null) {
        break;
      }
      queued++;
      next.send().whenComplete((sent, cancelled) -> onSent());
    }
    isFilling = false;
    return queued == 0;
  }

  private Packed next() {
    Packed next = packer.poll();
    while (next == null && steps.hasNext()) {
      steps.next().run();
      next = packer.poll();
    }
    if (next == null) {
      packer.flush();
      next = packer.poll();
    }
    return next;
  }

  private void onSent() {
    synchronized (this) {
      queued--;
    }
    fill();
  }
}
