package carpool.metadata.client;

import carpool.metadata.common.CoalescingRunner;
import carpool.metadata.common.Subscription;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;

/**
 * Hears of changes to a node and its children, through any number of sessions. ZooKeeper does not
 * replay what happened while we were disconnected, so each reconnection counts as a change to
 * everything.
 */
public final class Watch {
  private final Session session;
  private final String path;
  private final Watcher watcher = this::onEvent;
  private final CoalescingRunner installer;
  private final List<CoalescingRunner> listeners = new CopyOnWriteArrayList<>();
  private Set<String> changed = new HashSet<>();
  private long disconnections;
  private boolean installed;
  private boolean complete;

  Watch(Session session, String path) {
    this.session = session;
    this.path = path;
    installer = new CoalescingRunner("pool-watch" + path, this::install);
  }

  /** The listener runs once now, and then after changes. */
  public Subscription subscribe(Runnable listener) {
    CoalescingRunner nudge = new CoalescingRunner("pool-listener" + path, listener);
    add(nudge);
    return nudge;
  }

  /** Nudges it now and after changes, and closes it with the pool. */
  public void add(CoalescingRunner listener) {
    listeners.removeIf(CoalescingRunner::isClosed);
    listeners.add(listener);
    listener.nudge();
  }

  /** The children that changed since the last call, or empty if we may have missed some. */
  synchronized Optional<Set<String>> takeChanges() {
    Optional<Set<String>> changes = complete ? Optional.of(changed) : Optional.empty();
    changed = new HashSet<>();
    complete = installed;
    return changes;
  }

  /** The changes that were last taken could not be used. */
  synchronized void loseTrack() {
    complete = false;
  }

  /** Call this at the start, and whenever the connection changes. */
  void reinstall() {
    installer.nudge();
  }

  void close() {
    installer.close();
    listeners.forEach(CoalescingRunner::close);
  }

  private void install() {
    long before =
        session.retrying(
            zooKeeper -> {
              long count = disconnections();
              zooKeeper.addWatch(
                  session.absolute(path), watcher, AddWatchMode.PERSISTENT_RECURSIVE);
              return count;
            });
    synchronized (this) {
      installed = before == disconnections;
      complete = false;
    }
    listeners.forEach(CoalescingRunner::nudge);
  }

  private synchronized long disconnections() {
    return disconnections;
  }

  private synchronized void onEvent(WatchedEvent event) {
    if (event.getType() == Watcher.Event.EventType.None) {
      disconnections++;
      installed = false;
      complete = false;
      reinstall();
      return;
    }
    String changedPath = session.relative(event.getPath());
    if (!changedPath.equals(path)) {
      changed.add(changedPath);
    }
    listeners.forEach(CoalescingRunner::nudge);
  }
}
