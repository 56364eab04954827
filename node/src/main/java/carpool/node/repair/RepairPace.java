package carpool.node.repair;

import carpool.link.Digest;
import carpool.node.store.Repair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Keeps the repairs that can wait to a small part of the link while jobs run. It reads no clock.
 * See journal/fault-costs.md.
 */
final class RepairPace {
  private static final double PART_OF_THE_LINK = 0.04;

  /** Passes are closer together than this while repairs wait. */
  private static final Duration MAX_SAVED = Duration.ofSeconds(20);

  /** A notebook is a job that never ends, so the wait needs a limit. */
  private static final Duration MAX_WAIT = Duration.ofMinutes(30);

  /** The most urgent is first. */
  enum Urgency {
    /** One more fault could lose it for good, or its pod cannot read it. It never waits. */
    IRREPLACEABLE,
    /** An output that its job could make again. */
    REPEATABLE,
    /** The same, and the job is already being run again. */
    SUPERSEDED,
    /** The copies that are left would outlive another fault. */
    SPARE;

    /**
     * @param repeatable the jobs of the output files that could be made again
     */
    static Urgency of(
        Repair.Need need, Repair repair, Map<Digest, String> repeatable, Set<String> unfinished) {
      String job = repeatable.get(need.file().digest());
      if (repair.lacksOnlySpareCopies(need)) {
        return SPARE;
      } else if (job == null || need.isShipped() || !need.lanes().isEmpty()) {
        return IRREPLACEABLE;
      }
      return unfinished.contains(job) ? SUPERSEDED : REPEATABLE;
    }
  }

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

  /**
   * Chooses the repairs for a pass while jobs run. Small files go first, so that most outputs are
   * soon safe again.
   */
  List<Repair.Need> choose(
      List<Repair.Need> due,
      Function<Repair.Need, Urgency> urgencyOf,
      double linkBytesPerSecond,
      long nowNanos) {
    record Ranked(Repair.Need need, Urgency urgency) {}
    double bytesPerNano = PART_OF_THE_LINK * linkBytesPerSecond / 1e9;
    double maxBytes = bytesPerNano * MAX_SAVED.toNanos();
    allowedBytes =
        hasBacklog()
            ? Math.min(maxBytes, allowedBytes + bytesPerNano * (nowNanos - lastPassNanos))
            : maxBytes;
    lastPassNanos = nowNanos;
    boolean isOverdue = hasBacklog() && nowNanos - waitingSinceNanos > MAX_WAIT.toNanos();
    List<Ranked> ranked =
        due.stream()
            .map(need -> new Ranked(need, urgencyOf.apply(need)))
            .sorted(
                Comparator.comparing(Ranked::urgency).thenComparing(it -> it.need.file().bytes()))
            .toList();
    List<Repair.Need> chosen = new ArrayList<>();
    for (Ranked next : ranked) {
      if (next.urgency != Urgency.IRREPLACEABLE && !isOverdue) {
        if (allowedBytes <= 0) {
          waitingSinceNanos = hasBacklog() ? waitingSinceNanos : nowNanos;
          return chosen;
        }
        allowedBytes -= next.need.file().bytes();
      }
      chosen.add(next.need);
    }
    clear();
    return chosen;
  }
}
