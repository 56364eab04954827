package carpool.metadata.client;

import carpool.metadata.common.CoalescingRunner;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.UnavailableException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.zookeeper.data.Stat;

/**
 * Keeps an ephemeral entry, such as a node's among the live ones, through any number of sessions.
 */
public final class Presence implements Subscription {
  private final Session session;
  private final Documents documents;
  private final String path;
  private final String label;
  private final CoalescingRunner settler = new CoalescingRunner("pool-presence", this::settle);
  private volatile boolean closed;

  private Presence(Session session, Documents documents, String path, String label) {
    this.session = session;
    this.documents = documents;
    this.path = path;
    this.label = label;
  }

  /**
   * Returns once the entry exists, so that whatever the caller does next is seen after it.
   *
   * @throws UnavailableException if ZooKeeper does not answer
   */
  public static Presence establish(
      Session session, Documents documents, Watches watches, String path) {
    return establish(session, documents, watches, path, "");
  }

  /** Like the other {@code establish}, with a label that others can read in the entry. */
  public static Presence establish(
      Session session, Documents documents, Watches watches, String path, String label) {
    Presence presence = new Presence(session, documents, path, label);
    presence.settle();
    watches.on(path).add(presence.settler);
    return presence;
  }

  /**
   * By path, the labels of a folder's entries that are older than this session's entry at {@code
   * ownPath}. If it has none there, all the others count as older.
   */
  public static Map<String, String> labelsBefore(Session session, String folder, String ownPath) {
    session.sync();
    Map<String, Session.Node> entries = new TreeMap<>(session.nodes(session.children(folder)));
    entries.values().removeIf(Objects::isNull);
    Session.Node own = entries.remove(ownPath);
    long limit = own != null && session.owns(own.stat()) ? own.stat().getCzxid() : Long.MAX_VALUE;
    Map<String, String> labels = new TreeMap<>();
    entries.forEach(
        (path, entry) -> {
          if (entry.stat().getCzxid() < limit) {
            labels.put(path, new String(entry.data(), StandardCharsets.UTF_8));
          }
        });
    return labels;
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
      transaction.add(session.createEphemeral(path, label.getBytes(StandardCharsets.UTF_8)));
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
