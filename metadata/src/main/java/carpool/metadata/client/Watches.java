package carpool.metadata.client;

import java.util.HashMap;
import java.util.Map;

/** A session's watches: one for each path, from its first use until the pool is closed. */
public final class Watches {
  private final Session session;
  private final Map<String, Watch> byPath = new HashMap<>();

  public Watches(Session session) {
    this.session = session;
    session.onConnectionChange(this::reinstall);
  }

  public synchronized Watch on(String path) {
    Watch watch = byPath.get(path);
    if (watch == null) {
      watch = new Watch(session, path);
      byPath.put(path, watch);
      watch.reinstall();
    }
    return watch;
  }

  public synchronized void close() {
    byPath.values().forEach(Watch::close);
  }

  private synchronized void reinstall() {
    byPath.values().forEach(Watch::reinstall);
  }
}
