package carpool.metadata.journal;

import carpool.metadata.client.Session;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.Night;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.data.Stat;

/**
 * Measures the time since a night was submitted, without comparing two machines' wall clocks.
 *
 * <p>The first time that a process asks about a night, ZooKeeper's own timestamps give the night's
 * age. From then on the process counts with its monotonic clock. So a client or a driver whose
 * clock is wrong, or is set during the night, cannot make the night look late. Thread-safe.
 */
public final class NightClock {
  /** By night: the value that {@link System#nanoTime} had when it was submitted. */
  private final Map<String, Long> submittedNanos = new ConcurrentHashMap<>();

  private final Session session;

  NightClock(Session session) {
    this.session = session;
  }

  /** Starts counting for a night. Blocks for a write to ZooKeeper, but only the first time. */
  public void follow(Night night) {
    if (!submittedNanos.containsKey(night.id())) {
      long ageNanos = TimeUnit.MILLISECONDS.toNanos(ageInZooKeeperMillis(night));
      submittedNanos.putIfAbsent(night.id(), System.nanoTime() - ageNanos);
    }
  }

  /** Blocks as {@link #follow} does. */
  public double secondsSinceSubmission(Night night) {
    return elapsedMillis(night) / 1000.0;
  }

  /**
   * The present, as the clock of the client that submitted the night would show it. The night's
   * deadline is on that clock. Blocks as {@link #follow} does.
   */
  public long nowMillis(Night night) {
    return night.submittedAtMillis() + elapsedMillis(night);
  }

  private long elapsedMillis(Night night) {
    follow(night);
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - submittedNanos.get(night.id()));
  }

  /** ZooKeeper shows its clock only in the timestamp of a write, so this makes an empty one. */
  private long ageInZooKeeperMillis(Night night) {
    String folder = session.absolute(ZnodePaths.NIGHTS);
    Stat now = session.retrying(zooKeeper -> zooKeeper.setData(folder, Session.EMPTY, -1));
    Stat submitted = session.stat(ZnodePaths.of(ZnodePaths.NIGHTS, night.id()));
    return submitted == null ? 0 : Math.max(0, now.getMtime() - submitted.getCtime());
  }
}
