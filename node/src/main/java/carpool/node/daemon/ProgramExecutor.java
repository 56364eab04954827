package carpool.node.daemon;

import carpool.link.Threads;
import carpool.node.process.Child;
import carpool.node.process.ExecutorOrders.State;
import carpool.node.process.ExecutorOrders.Status;
import carpool.node.process.TagGuard;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One launch of a program's executor. It counts as running until every process that it has started
 * has ended too, and those end even if the daemon is killed. Only {@link #status} is thread-safe.
 */
final class ProgramExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(ProgramExecutor.class);

  /** Hadoop allows each of its shutdown hooks 30 s. */
  static final long HOOKS_LIMIT_MILLIS = 45_000;

  /** For the commands whose input has closed with the executor, such as one that sorts it. */
  static final long COMMANDS_LIMIT_MILLIS = 10_000;

  /** The status of a JVM that got SIGTERM and has run all its hooks. */
  private static final int TERMINATED = 128 + 15;

  private static final long POLL_MILLIS = 50;

  private final String id;
  private final Child child;
  private final TagGuard guard;
  private final List<Path> folders;
  private final long commandsLimitMillis;
  private long stopsAtAgeMillis = -1;
  private volatile boolean isKilled;
  private boolean isTidying;
  private volatile Status status = new Status(State.RUNNING, 0);

  /**
   * @param folders are deleted when it has ended
   */
  ProgramExecutor(String id, Child child, List<Path> folders, long commandsLimitMillis)
      throws IOException {
    this.id = id;
    this.child = child;
    this.folders = folders;
    this.commandsLimitMillis = commandsLimitMillis;
    try {
      guard = new TagGuard(child.tag());
    } catch (IOException e) {
      child.kill();
      throw e;
    }
  }

  Status status() {
    return status;
  }

  /** Lets its shutdown hooks run, for a limited time. */
  void stop() {
    if (stopsAtAgeMillis < 0 && !child.hasExited()) {
      stopsAtAgeMillis = child.ageMillis();
      child.terminate();
    }
  }

  void kill() {
    if (!isKilled) {
      isKilled = true;
      if (!isTidying) {
        child.kill();
        tidyInBackground();
      }
    }
  }

  void tick(long elapsedMillis) {
    if (isTidying) {
      return;
    }
    child.age(elapsedMillis);
    if (child.hasExited()) {
      tidyInBackground();
    } else if (child.isHung()) {
      LOG.warn("executor {} of a program hung", id);
      kill();
    } else if (stopsAtAgeMillis >= 0 && child.ageMillis() - stopsAtAgeMillis > HOOKS_LIMIT_MILLIS) {
      LOG.warn("the shutdown hooks in executor {} of a program did not end", id);
      kill();
    }
  }

  private void tidyInBackground() {
    isTidying = true;
    boolean hasStopped =
        stopsAtAgeMillis >= 0 && child.hasExited() && child.exitStatus() == TERMINATED;
    if (!hasStopped && !isKilled) {
      LOG.warn("executor {} of a program exited with {}", id, child.exitStatus());
    }
    Threads.start("end-of-executor", () -> tidy(hasStopped));
  }

  private void tidy(boolean hasStopped) {
    int left = 0;
    try {
      left = hasStopped ? awaitCommands() : 0;
    } catch (IOException | InterruptedException e) {
      LOG.warn("the commands of executor {} get no time to finish: {}", id, e.toString());
    }
    guard.close();
    status = new Status(hasStopped ? State.STOPPED : State.LOST, left);
    for (Path folder : folders) {
      try {
        Folders.delete(folder);
      } catch (IOException e) {
        LOG.warn("{} stays until the node is restarted: {}", folder, e.toString());
      }
    }
  }

  /** Returns how many are still running. */
  private int awaitCommands() throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + commandsLimitMillis * 1_000_000;
    int left = child.tag().processes().size();
    for (long waitMillis = POLL_MILLIS;
        left > 0 && !isKilled && System.nanoTime() - deadlineNanos < 0;
        waitMillis += POLL_MILLIS) {
      Thread.sleep(waitMillis);
      left = child.tag().processes().size();
    }
    return left;
  }
}
