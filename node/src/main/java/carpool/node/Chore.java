package carpool.node;

import carpool.pool.UnavailableException;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Background work on a thread of its own, with a rest between steps. It outlasts failures. */
final class Chore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Chore.class);

  interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final String name;
  private final long periodMillis;
  private final Step step;
  private final Thread thread;
  private volatile boolean closed;

  /** The first step begins at once. */
  Chore(String name, long periodMillis, Step step) {
    this.name = name;
    this.periodMillis = periodMillis;
    this.step = step;
    this.thread = Threads.start(name, this::loop);
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    try {
      thread.join(TimeUnit.SECONDS.toMillis(6));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void loop() {
    try {
      while (!closed) {
        runStep();
        Thread.sleep(periodMillis);
      }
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
      if (!closed) {
        LOG.warn("{} failed, and will be tried again", name, e);
      }
    }
  }
}
