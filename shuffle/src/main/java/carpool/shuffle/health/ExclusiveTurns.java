package carpool.shuffle.health;

import carpool.shuffle.health.IsolatedNodes.Stage;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The stages that wait to have all executors to themselves, because crashes are using up their
 * tries. While the first has its turn, no other stage starts a task. Thread-safe, since the pods
 * that share an executor share this too.
 */
public final class ExclusiveTurns {
  /** The others must not wait for ever, as for a task that is stuck. */
  private static final long MAX_TURN_MILLIS = 30 * 60_000;

  /** A stage that runs nothing for this long may be waiting for one that it holds up. */
  private static final long MAX_IDLE_MILLIS = 60_000;

  private final Queue<Stage> queue = new ArrayDeque<>();
  private long turnSinceMillis;
  private long idleSinceMillis;

  public synchronized void request(Stage stage, long nowMillis) {
    if (queue.isEmpty()) {
      beginTurn(nowMillis);
    }
    if (!queue.contains(stage)) {
      queue.add(stage);
    }
  }

  public synchronized void recordRunning(Stage stage, long nowMillis) {
    if (queue.peek() == stage) {
      idleSinceMillis = nowMillis;
    }
  }

  /** Ends the stage's turn, or its wait for one. */
  public synchronized void leave(Stage stage, long nowMillis) {
    if (queue.peek() == stage) {
      beginTurn(nowMillis);
    }
    queue.remove(stage);
  }

  public synchronized boolean mustWait(Stage stage, long nowMillis) {
    if (nowMillis - turnSinceMillis > MAX_TURN_MILLIS
        || nowMillis - idleSinceMillis > MAX_IDLE_MILLIS) {
      queue.poll();
      beginTurn(nowMillis);
    }
    return !queue.isEmpty() && queue.peek() != stage;
  }

  private void beginTurn(long nowMillis) {
    turnSinceMillis = nowMillis;
    idleSinceMillis = nowMillis;
  }
}
