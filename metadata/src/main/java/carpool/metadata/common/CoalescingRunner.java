package carpool.metadata.common;

import carpool.link.Threads;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a task in the background after each nudge. Nudges that arrive while it runs cause one more
 * run, and a run that fails is repeated.
 */
public final class CoalescingRunner implements Subscription {
  private static final Logger LOG = LoggerFactory.getLogger(CoalescingRunner.class);
  private static final long RETRY_PAUSE_MILLIS = 1_000;

  private final String name;
  private final Runnable task;
  private final Executor thread;
  private boolean running;
  private boolean pending;
  private boolean closed;

  public CoalescingRunner(String name, Runnable task) {
    this.name = name;
    this.task = task;
    thread = Threads.pool(name, 1);
  }

  /** Never blocks. */
  public synchronized void nudge() {
    pending = true;
    if (!running) {
      running = true;
      thread.execute(this::serve);
    }
    notifyAll();
  }

  /** A run that has begun goes on to its end. */
  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  public synchronized boolean isClosed() {
    return closed;
  }

  private void serve() {
    try {
      while (takeNudge()) {
        try {
          task.run();
        } catch (RuntimeException e) {
          retryLater(e);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized boolean takeNudge() {
    running = pending && !closed;
    pending = false;
    return running;
  }

  private synchronized void retryLater(RuntimeException failure) throws InterruptedException {
    if (!closed) {
      LOG.warn("{} failed, and will be tried again", name, failure);
      pending = true;
      wait(RETRY_PAUSE_MILLIS);
    }
  }
}
