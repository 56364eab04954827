package carpool.node.repair;

import carpool.node.store.Repair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the repair of spare copies to a small part of the link while jobs run. A last copy never
 * comes here. It reads no clock. See journal/fault-costs.md.
 */
final class RepairPace {
  private static final double PART_OF_THE_LINK = 0.04;

  /** Passes are closer together than this while repairs wait. */
  private static final Duration MAX_SAVED = Duration.ofSeconds(20);

  /** A notebook is a job that never ends, so the wait needs a limit. */
  private static final Duration MAX_WAIT = Duration.ofMinutes(30);

  /** It is negative after a large file. */
  private double allowedBytes;

  private Long waitingSinceNanos;
  private long lastPassNanos;

  /** Whether the last pass left some repairs for later. */
  boolean hasBacklog() {
    return waitingSinceNanos != null;
  }

  /** For a pass that takes all that is due. */
  void clear() {
    waitingSinceNanos = null;
  }

  /** Chooses the spare copies for a pass while jobs run. Small files go first. */
  List<Repair.Need> choose(List<Repair.Need> spare, double linkBytesPerSecond, long nowNanos) {
    double bytesPerNano = PART_OF_THE_LINK * linkBytesPerSecond / 1e9;
    double maxBytes = bytesPerNano * MAX_SAVED.toNanos();
    allowedBytes =
        hasBacklog()
            ? Math.min(maxBytes, allowedBytes + bytesPerNano * (nowNanos - lastPassNanos))
            : maxBytes;
    lastPassNanos = nowNanos;
    boolean isOverdue = hasBacklog() && nowNanos - waitingSinceNanos > MAX_WAIT.toNanos();
    List<Repair.Need> chosen = new ArrayList<>();
    for (Repair.Need next :
        spare.stream().sorted(Comparator.comparing(it -> it.file().bytes())).toList()) {
      if (!isOverdue && allowedBytes <= 0) {
        waitingSinceNanos = hasBacklog() ? waitingSinceNanos : nowNanos;
        return chosen;
      }
      allowedBytes -= next.file().bytes();
      chosen.add(next);
    }
    clear();
    return chosen;
  }
}
