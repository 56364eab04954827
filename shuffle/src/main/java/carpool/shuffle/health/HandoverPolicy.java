package carpool.shuffle.health;

import carpool.coding.Member;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides when a driver should leave its pod to another node, because its own node is the one at
 * fault. ZooKeeper cannot tell: it hears from the driver and from the workers alike.
 */
public final class HandoverPolicy {
  /** Longer than a ZooKeeper session, so that a node which has died is no longer listed as live. */
  private static final long SILENCE_MILLIS = 8_000;

  /** So many drivers in a row may give up at once. After that, no node is likely to do better. */
  private static final int MAX_QUICK_HANDOVERS = 3;

  /** Long enough for a job that cannot proceed to fail and say why, so that every night ends. */
  private static final long HOLD_MILLIS = 150_000;

  /** A driver that has had no reason to give up for this long ends the row. */
  private static final long STEADY_MILLIS = 120_000;

  private final NodeTracker pod;
  private final long startMillis;
  private long lastReasonMillis;
  private int handovers;

  /**
   * @param handovers how many drivers in a row gave up before this one
   */
  public HandoverPolicy(NodeTracker pod, int handovers) {
    this.pod = pod;
    this.handovers = handovers;
    startMillis = pod.loop().nowMillis();
    lastReasonMillis = startMillis;
  }

  /** What the next driver's policy must be given. */
  public int handovers() {
    return handovers;
  }

  /**
   * Call this often. Once it gives a reason, the driver must end.
   *
   * @param live the nodes that ZooKeeper hears from
   */
  public Optional<String> check(Set<Integer> live) {
    long now = pod.loop().nowMillis();
    Optional<String> reason = reason(live);
    if (reason.isEmpty()) {
      handovers = now - lastReasonMillis >= STEADY_MILLIS ? 0 : handovers;
      return reason;
    }
    lastReasonMillis = now;
    if (handovers >= MAX_QUICK_HANDOVERS && now - startMillis < HOLD_MILLIS) {
      return Optional.empty();
    }
    handovers++;
    return reason;
  }

  private Optional<String> reason(Set<Integer> live) {
    List<Integer> members = pod.members().stream().map(Member::node).toList();
    if (members.stream().filter(pod::isHome).anyMatch(pod.network()::isSlow)) {
      return Optional.of("its network is much slower than its peers'");
    }
    List<Integer> others =
        members.stream().filter(node -> live.contains(node) && !pod.isHome(node)).toList();
    long silent =
        others.stream()
            .filter(pod.network()::isSilent)
            .filter(node -> pod.network().silentMillis(node) >= SILENCE_MILLIS)
            .count();
    // One silent node is more likely at fault than the driver's, and its data has other copies.
    boolean isStuck = silent > 1 && pod.network().hasStrandedWork();
    return Optional.of(
            "it cannot reach %d of the %d other live nodes".formatted(silent, others.size()))
        .filter(text -> isStuck || 2 * silent > others.size());
  }
}
