package carpool.system.harness;

import java.util.concurrent.Callable;

/** Keeps {@code throws} clauses out of the tests: any exception fails a test anyway. */
public final class Unchecked {
  private Unchecked() {}

  /** Work that returns nothing. */
  public interface Work {
    void run() throws Exception;
  }

  public static void run(Work work) {
    call(
        () -> {
          work.run();
          return null;
        });
  }

  public static <T> T call(Callable<T> work) {
    try {
      return work.call();
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
