package carpool.shuffle.health;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The one thread, and the clock, of everything in this package. Nothing here locks or blocks, so
 * the same code runs in a seeded simulation. Methods are called on the loop unless they say not.
 */
public interface Loop extends Executor {
  /** How many of a stage's inputs are dealt with in one turn. A stage may have 200,000. */
  int SLICE = 2_048;

  void schedule(long delayMillis, Runnable action);

  /** From any thread. */
  long nowMillis();

  /**
   * Takes a step for each number below {@code count}, in order. After every {@link #SLICE} steps
   * the loop does its other work, so that it still notices faults. Fewer steps are taken at once.
   */
  default CompletableFuture<Void> inSlices(int count, IntConsumer step) {
    CompletableFuture<Void> done = CompletableFuture.completedFuture(null);
    for (int first = 0; first < count; first += SLICE) {
      IntStream slice = IntStream.range(first, Math.min(count, first + SLICE));
      done =
          (first == 0 ? done : done.thenCompose(any -> later())).thenRun(() -> slice.forEach(step));
    }
    return done;
  }

  /** Completes on the loop, after all that is waiting for it now. */
  default CompletableFuture<Void> later() {
    return CompletableFuture.runAsync(() -> {}, action -> schedule(1, action));
  }

  /**
   * For many steps that are long together. Each gets a turn of its own, and only one of them at a
   * time waits among the steps of others.
   */
  default Executor inTurns() {
    return new Backlog(step -> later().thenRun(step), 1);
  }

  /**
   * Computes what may take seconds, and shares no state, on another thread. Completes on the loop.
   */
  default <T> CompletableFuture<T> inBackground(Supplier<T> work) {
    return later().thenApply(any -> work.get());
  }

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
      /** Many stages may each have a long step to take. Other work comes between any two. */
      private final Backlog longSteps = new Backlog(this, 1);

      @Override
      public CompletableFuture<Void> later() {
        return CompletableFuture.runAsync(() -> {}, longSteps);
      }

      @Override
      public void execute(Runnable action) {
        schedule(0, action);
      }

      @Override
      public void schedule(long delayMillis, Runnable action) {
        thread.schedule(() -> runLoudly(action), delayMillis, TimeUnit.MILLISECONDS);
      }

      @Override
      public <T> CompletableFuture<T> inBackground(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work).whenCompleteAsync((value, failure) -> {}, this);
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
