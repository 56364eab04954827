package carpool.node;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Waits for background work. The limit is there to end a hang, not to measure speed. */
public final class Eventually {
  private static final long LIMIT_NANOS = TimeUnit.SECONDS.toNanos(90);

  public interface Assertion {
    void check() throws Exception;
  }

  private Eventually() {}

  public static void holds(Assertion assertion) {
    long start = System.nanoTime();
    while (true) {
      try {
        assertion.check();
        return;
      } catch (AssertionError | Exception e) {
        if (System.nanoTime() - start > LIMIT_NANOS) {
          throw new AssertionError("it never held", e);
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
      }
    }
  }
}
