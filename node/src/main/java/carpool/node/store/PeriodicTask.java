package carpool.node.store;

import carpool.link.Threads;
import carpool.metadata.common.UnavailableException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work, with a rest between steps. It outlasts failures. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  public interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final String name;
  private final long periodMillis;
  private final Step step;
  private final ExecutorService thread;

  /** The first step begins at once. */
  public PeriodicTask(String name, long periodMillis, Step step) {
    this.name = name;
    this.periodMillis = periodMillis;
    this.step = step;
    thread = Threads.pool(name, 1);
    thread.execute(this::stepAndRest);
  }

  @Override
  public void close() {
    thread.shutdownNow();
    try {
      thread.awaitTermination(6, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Once closed, the pool refuses the next step. */
  private void stepAndRest() {
    try {
      runStep();
      CompletableFuture.delayedExecutor(periodMillis, TimeUnit.MILLISECONDS, thread)
          .execute(this::stepAndRest);
    } catch (InterruptedException e) {
      // Closed.
    }
  }

  private void runStep() throws InterruptedException {
    try {
      step.run();
    } catch (UnavailableException e) {
      LOG.info("{} waits for ZooKeeper", name);
    } catch (IOException | RuntimeException e) {
      if (!thread.isShutdown()) {
        LOG.warn("{} failed, and will be tried again", name, e);
      }
    }
  }
}
