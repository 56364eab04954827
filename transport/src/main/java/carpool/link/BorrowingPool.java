package carpool.link;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** A bounded pool that holds a thread of its supply only while it has tasks. */
final class BorrowingPool extends AbstractExecutorService {
  private static final long RETRY_MILLIS = 200;

  private final String name;
  private final int mostThreads;
  private final Executor supply;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private final Set<Thread> working = new HashSet<>();
  private int borrowed;
  private boolean shutDown;

  BorrowingPool(String name, int mostThreads, Executor supply) {
    this.name = name;
    this.mostThreads = mostThreads;
    this.supply = supply;
  }

  @Override
  public synchronized void execute(Runnable task) {
    if (shutDown) {
      throw new RejectedExecutionException(name + " is shut down");
    }
    waiting.add(task);
    // One thread at a time is sent for: it sends for the next if tasks are still waiting then.
    if (borrowed == working.size()) {
      borrow();
    }
  }

  private void borrow() {
    if (borrowed < mostThreads) {
      borrowed++;
      sendForThread();
    }
  }

  /**
   * A host can run out of threads for a while. A chore that was dropped then would never resume.
   */
  private void sendForThread() {
    try {
      supply.execute(this::work);
    } catch (OutOfMemoryError noThread) {
      CompletableFuture.delayedExecutor(RETRY_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(this::sendForThread);
    }
  }

  private void work() {
    Thread thread = Thread.currentThread();
    thread.setName(name);
    for (Runnable task = next(); task != null; task = next()) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        thread.getUncaughtExceptionHandler().uncaughtException(thread, e);
      }
    }
  }

  private synchronized Runnable next() {
    Thread.interrupted(); // It was meant for the last task.
    Runnable task = waiting.poll();
    if (task == null) {
      working.remove(Thread.currentThread());
      borrowed--;
      notifyAll();
    } else if (working.add(Thread.currentThread()) && !waiting.isEmpty()) {
      borrow();
    }
    return task;
  }

  @Override
  public synchronized void shutdown() {
    shutDown = true;
  }

  @Override
  public synchronized List<Runnable> shutdownNow() {
    shutDown = true;
    List<Runnable> dropped = List.copyOf(waiting);
    waiting.clear();
    working.forEach(Thread::interrupt);
    return dropped;
  }

  @Override
  public synchronized boolean isShutdown() {
    return shutDown;
  }

  @Override
  public synchronized boolean isTerminated() {
    return shutDown && borrowed == 0;
  }

  @Override
  public synchronized boolean awaitTermination(long timeout, TimeUnit unit)
      throws InterruptedException {
    long endNanos = System.nanoTime() + unit.toNanos(timeout);
    while (!isTerminated() && endNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, endNanos - System.nanoTime());
    }
    return isTerminated();
  }
}
