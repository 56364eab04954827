package carpool.node.daemon;

import carpool.metadata.Pool;
import carpool.metadata.client.Ensemble;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.process.JavaEdition;
import carpool.node.repair.StoreMaintenance;
import java.util.Optional;

/**
 * Keeps a node from running beside nodes with another {@link JavaEdition}, where one value could
 * fall into two groups. Of two nodes that differ, the one that joined later gives way.
 */
record JavaCheck(Pool pool, NodeSpec self) {
  /**
   * A node that was killed, or stopped after the keepers, is a member until its session expires.
   */
  private static final long EXPIRY_MILLIS = 3L * Ensemble.SESSION_TIMEOUT_MILLIS;

  private static final long POLL_MILLIS = 500;

  /**
   * @throws UserError if a member has another Java, and does not leave
   */
  void awaitAgreement() throws InterruptedException {
    for (long waitedMillis = 0; ; waitedMillis += POLL_MILLIS) {
      Optional<UserError> conflict = StoreMaintenance.awaitZooKeeper(this::conflict);
      if (conflict.isEmpty()) {
        return;
      }
      if (waitedMillis >= EXPIRY_MILLIS) {
        throw conflict.get();
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Why this node must not run, if a member that joined before it has another Java. */
  Optional<UserError> conflict() {
    return pool.membership().javasBefore(self.id()).entrySet().stream()
        .filter(member -> !member.getValue().equals(JavaEdition.OWN))
        .findFirst()
        .map(member -> refusal(member.getKey(), member.getValue()));
  }

  private UserError refusal(int node, String java) {
    PoolSpec spec = pool.spec();
    String other = spec.has(node) ? spec.node(node).name() : Integer.toString(node);
    return JavaEdition.refusal(self.name(), JavaEdition.OWN, "node " + other, java);
  }
}
