package carpool.node.daemon;

import carpool.link.PoolSecret;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.zookeeper.EmbeddedZooKeeper;
import java.util.function.Consumer;

/** Runs a {@link EmbeddedZooKeeper} for as long as the pool names this node as one. Thread-safe. */
final class ZooKeeperSupervisor implements AutoCloseable {
  private final int node;
  private final PoolSecret secret;
  private final Consumer<UserError> onRefusal;
  private EmbeddedZooKeeper keeper;
  private boolean closed;

  ZooKeeperSupervisor(int node, PoolSecret secret, Consumer<UserError> onRefusal) {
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
      keeper = EmbeddedZooKeeper.start(latest, node, secret);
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
