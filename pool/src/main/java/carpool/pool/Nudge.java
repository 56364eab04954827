package carpool.pool;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a task on a thread of its own after each nudge. Nudges that arrive while it runs cause one
 * more run, and a run that fails is repeated.
 */
final class Nudge implements Subscription {
  private static final Logger LOG = LoggerFactory.getLogger(Nudge.class);
  private static final long RETRY_PAUSE_MILLIS = 1_000;

  private final Thread thread;
  private boolean pending;
  private boolean closed;

  Nudge(String name, Runnable task) {
    thread = new Thread(() -> serve(task), name);
    thread.setDaemon(true);
  }

  /** Never blocks. */
  synchronized void nudge() {
    pending = true;
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    }
    notifyAll();
  }

  /** A run that has begun goes on to its end. */
  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }

  synchronized boolean isClosed() {
    return closed;
  }

  private void serve(Runnable task) {
    try {
      while (awaitNudge()) {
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

  private synchronized boolean awaitNudge() throws InterruptedException {
    while (!pending && !closed) {
      wait();
    }
    pending = false;
    return !closed;
  }

  private synchronized void retryLater(RuntimeException failure) throws InterruptedException {
    if (!closed) {
      LOG.warn("{} failed, and will be tried again", thread.getName(), failure);
      pending = true;
      wait(RETRY_PAUSE_MILLIS);
    }
  }
}
