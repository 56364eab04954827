package carpool.shuffle.health;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * The one thread, and the clock, of everything in this package. Nothing here locks or blocks, so
 * the same code runs in a seeded simulation. Methods are called on the loop unless they say not.
 */
public interface Loop extends Executor {
  void schedule(long delayMillis, Runnable action);

  /** From any thread. */
  long nowMillis();

  /** A real loop. An exception that escapes an action goes to the thread's uncaught handler. */
  static Loop onThread(String name) {
    ScheduledExecutorService thread =
        Executors.newSingleThreadScheduledExecutor(
            body -> {
              Thread created = new Thread(body, name);
              created.setDaemon(true);
              return created;
            });
    return new Loop() {
      @Override
      public void execute(Runnable action) {
        schedule(0, action);
      }

      @Override
      public void schedule(long delayMillis, Runnable action) {
        thread.schedule(() -> runLoudly(action), delayMillis, TimeUnit.MILLISECONDS);
      }

      @Override
      public long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
      }
    };
  }

  private static void runLoudly(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
    }
  }
}
