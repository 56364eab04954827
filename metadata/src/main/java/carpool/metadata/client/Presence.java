package carpool.metadata.client;

import carpool.metadata.common.CoalescingRunner;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.UnavailableException;
import org.apache.zookeeper.data.Stat;

/**
 * Keeps an ephemeral entry, such as a node's among the live ones, through any number of sessions.
 */
public final class Presence implements Subscription {
  private final Session session;
  private final Documents documents;
  private final String path;
  private final CoalescingRunner settler = new CoalescingRunner("pool-presence", this::settle);
  private volatile boolean closed;

  private Presence(Session session, Documents documents, String path) {
    this.session = session;
    this.documents = documents;
    this.path = path;
  }

  /**
   * Returns once the entry exists, so that whatever the caller does next is seen after it.
   *
   * @throws UnavailableException if ZooKeeper does not answer
   */
  public static Presence establish(
      Session session, Documents documents, Watches watches, String path) {
    Presence presence = new Presence(session, documents, path);
    presence.settle();
    watches.on(path).add(presence.settler);
    return presence;
  }

  /** Leaves in the background, so that it takes effect even if we are disconnected now. */
  @Override
  public void close() {
    closed = true;
    settler.nudge();
  }

  /** Blocks until the entry is as it should be. */
  private void settle() {
    boolean leaving = closed;
    documents.transact(null, transaction -> leaving ? leave(transaction) : enter(transaction));
    if (leaving) {
      settler.close();
    }
  }

  /** Replaces what an earlier session of the node left, so that it is never seen to be missing. */
  private Void enter(Transaction transaction) {
    Stat entry = session.stat(path);
    if (!session.owns(entry)) {
      if (entry != null) {
        transaction.add(session.delete(path, -1));
      }
      transaction.add(session.createEphemeral(path));
    }
    return null;
  }

  private Void leave(Transaction transaction) {
    if (session.owns(session.stat(path))) {
      transaction.add(session.delete(path, -1));
    }
    return null;
  }
}
