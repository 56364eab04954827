package carpool.node.store;

import carpool.link.Threads;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Closes what it was given, last first. What it is given after that is closed at once. */
public final class Resources implements AutoCloseable {
  private final Deque<AutoCloseable> open = new ArrayDeque<>();
  private boolean closed;

  public synchronized <T extends AutoCloseable> T add(T resource) {
    open.push(resource);
    if (closed) {
      close();
      throw new IllegalStateException("closed while starting");
    }
    return resource;
  }

  public ExecutorService threads(String name, int size) {
    ExecutorService threads = Threads.pool(name, size);
    add(threads::shutdownNow);
    return threads;
  }

  @Override
  public synchronized void close() {
    closed = true;
    while (!open.isEmpty()) {
      close(open.pop());
    }
  }

  /** Closes each on a thread of its own, and stops waiting for those that are stuck. */
  public synchronized void closeInParallel(long timeoutMillis) throws InterruptedException {
    closed = true;
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis);
    List<Thread> threads =
        open.stream().map(it -> Threads.start("close", () -> close(it))).toList();
    open.clear();
    for (Thread thread : threads) {
      TimeUnit.NANOSECONDS.timedJoin(thread, deadline - System.nanoTime());
    }
  }

  private static void close(AutoCloseable resource) {
    try {
      resource.close();
    } catch (Exception e) {
      LoggerFactory.getLogger(Resources.class).warn("failed to close something", e);
    }
  }
}
