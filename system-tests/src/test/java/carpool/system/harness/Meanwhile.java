package carpool.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Doing and watching things while a pool works. */
public final class Meanwhile {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long HANG_NANOS = TimeUnit.MINUTES.toNanos(5);

  private Meanwhile() {}

  /** Does the work on another thread, and until it ends repeats the step on this one. */
  public static void during(Runnable work, Runnable step) {
    var thread = Executors.newSingleThreadExecutor();
    Future<?> done = thread.submit(work);
    thread.shutdown();
    while (!done.isDone()) {
      step.run();
      LockSupport.parkNanos(PAUSE_NANOS);
    }
    Unchecked.call(done::get);
  }

  public static void await(String what, BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime() - startNanos).as("the wait for " + what).isLessThan(HANG_NANOS);
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }
}
