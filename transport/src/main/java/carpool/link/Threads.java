package carpool.link;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Named threads that never keep a process alive. Work that mostly waits borrows its threads from
 * one supply, because Linux often allows a host only 32,768, and 600 daemons must fit in those.
 */
public final class Threads {
  static final String IO = "calls-io";

  private static final long IDLE_SECONDS = 2;

  /** The thread that became idle last is lent first, so the others soon end. */
  private static final Executor SUPPLY =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          IDLE_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("spare", true));

  /** Completes callers' futures, so that what they chain on cannot stall the network. */
  public static final ExecutorService COMPLETIONS = pool("link-completion", 8);

  private Threads() {}

  public static Thread start(String name, Runnable work) {
    Thread thread = new Thread(work, name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  /**
   * Ends the threads that serve all calls, if there are any, for a process that is about to halt.
   * HotSpot would first wait 300 ms for them, since they are in native code.
   */
  public static void stopIo() {
    if (Thread.getAllStackTraces().keySet().stream().anyMatch(it -> it.getName().startsWith(IO))) {
      Sockets.LOOPS
          .shutdownGracefully(0, 1, TimeUnit.SECONDS)
          .awaitUninterruptibly(2, TimeUnit.SECONDS);
    }
  }

  /** Runs at most so many tasks at once, in their order, and has no threads while it is idle. */
  public static ExecutorService pool(String name, int threads) {
    return new BorrowingPool(name, threads, SUPPLY);
  }
}
