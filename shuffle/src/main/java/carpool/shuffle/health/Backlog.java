package carpool.shuffle.health;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Runs actions on a loop, in order, but only a few in each turn. When thousands come at once, pings
 * and their answers then wait for a few, and not for all. Thread-safe.
 */
public final class Backlog implements Executor {
  private final Executor loop;
  private final int actionsATurn;

  /** The first is in the loop's queue, or running. */
  private final Queue<Runnable> actions = new ArrayDeque<>();

  public Backlog(Executor loop, int actionsATurn) {
    this.actionsATurn = actionsATurn;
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
    boolean hasMore = true;
    try {
      for (int count = 0; count < actionsATurn && hasMore; count++) {
        try {
          first().run();
        } finally {
          hasMore = removeFirst();
        }
      }
    } finally {
      if (hasMore) {
        loop.execute(this::runFirst);
      }
    }
  }

  private synchronized Runnable first() {
    return actions.element();
  }

  private synchronized boolean removeFirst() {
    actions.remove();
    return !actions.isEmpty();
  }
}
