package carpool.shuffle.health;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs actions on a loop, in order, but puts only one of them in the loop's queue at a time. When
 * thousands come at once, pings and their answers then wait for one, and not for all. Thread-safe.
 */
public final class Backlog implements Executor {
  private final Executor loop;

  /** The first is in the loop's queue, or running. */
  private final Queue<Runnable> actions = new ArrayDeque<>();

  public Backlog(Executor loop) {
    this.loop = loop;
  }

  @Override
  public synchronized void execute(Runnable action) {
    actions.add(action);
    if (actions.size() == 1) {
      loop.execute(this::runFirst);
    }
  }

  private void runFirst() {
    try {
      first().run();
    } finally {
      next();
    }
  }

  private synchronized Runnable first() {
    return actions.element();
  }

  private synchronized void next() {
    actions.remove();
    if (!actions.isEmpty()) {
      loop.execute(this::runFirst);
    }
  }
}
