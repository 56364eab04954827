package carpool.node.store;

import carpool.link.RefusedException;
import carpool.link.UnreachableException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waiting for other nodes. */
public final class Answers {
  /** Calls notice a silent peer in seconds. This bounds one that is alive but has a stuck disk. */
  static final long TIMEOUT_SECONDS = 120;

  private Answers() {}

  /**
   * @throws RefusedException or {@link UnreachableException}, as the call failed
   * @throws CancellationException if this thread is interrupted
   */
  public static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (TimeoutException e) {
      throw new UnreachableException("no answer in " + TIMEOUT_SECONDS + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted");
    }
  }
}
