package carpool.node;

import carpool.link.PoolSecret;
import carpool.pool.Keeper;
import carpool.pool.PoolSpec;
import carpool.pool.UserError;
import java.util.function.Consumer;

/** Runs a {@link Keeper} for as long as the pool names this node as one. Thread-safe. */
final class KeeperSeat implements AutoCloseable {
  private final int node;
  private final PoolSecret secret;
  private final Consumer<UserError> onRefusal;
  private Keeper keeper;
  private boolean closed;

  KeeperSeat(int node, PoolSecret secret, Consumer<UserError> onRefusal) {
    this.onRefusal = onRefusal;
    this.node = node;
    this.secret = secret;
  }

  /**
   * @throws UserError if it is to start a keeper, and one of its ports is in use
   */
  synchronized void follow(PoolSpec latest) {
    if (closed || !latest.keepers().contains(node)) {
      stop();
    } else if (keeper == null) {
      keeper = Keeper.start(latest, node, secret);
      keeper.refusal().thenAccept(onRefusal);
    } else {
      keeper.follow(latest);
    }
  }

  /** Whether this node is a keeper, and is in no quorum. */
  synchronized boolean isWaiting() {
    return keeper != null && !keeper.isServing();
  }

  @Override
  public synchronized void close() {
    closed = true;
    stop();
  }

  private void stop() {
    if (keeper != null) {
      keeper.close();
      keeper = null;
    }
  }
}
