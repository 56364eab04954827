package carpool.shuffle.health;

import carpool.coding.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** When each node stopped being healthy, and when the pod last heard from its former driver. */
public final class FaultLog {
  private static final int MAX_ENTRIES = 2_000;

  private final NodeTracker pod;
  private final Set<Integer> healthy = new HashSet<>();
  private final Deque<Setback> entries = new ArrayDeque<>();
  private long failedNodeSeenAtMillis = Long.MIN_VALUE;
  private OptionalLong formerDriverHeardAtMillis = OptionalLong.empty();

  FaultLog(NodeTracker pod) {
    this.pod = pod;
  }

  void tick() {
    long nowMillis = pod.loop().nowMillis();
    if (pod.hasFailedMembers()) {
      failedNodeSeenAtMillis = nowMillis;
    }
    Map<Integer, String> troubles = pod.troubles();
    for (Member member : pod.members()) {
      int node = member.node();
      if (!troubles.containsKey(node)) {
        healthy.add(node);
      } else if (healthy.remove(node) && !pod.membership().isDraining(node)) {
        long beganAtMillis = nowMillis - pod.network().silentMillis(node);
        entries.add(new Setback(node, troubles.get(node), beganAtMillis, nowMillis, 0));
      }
    }
    while (entries.size() > MAX_ENTRIES) {
      entries.removeFirst();
    }
  }

  /** Those that were noticed after this time. Each lasts from the fault until it was noticed. */
  public List<Setback> since(long millis) {
    return entries.stream().filter(entry -> entry.endedAtMillis() > millis).toList();
  }

  /** Has the pod lacked a node at any moment since then? One that only lags does not count. */
  public boolean hadFailedNodeSince(long millis) {
    return failedNodeSeenAtMillis >= millis || pod.hasFailedMembers();
  }

  void recordFormerDriver(long silentMillis) {
    long heardAtMillis = pod.loop().nowMillis() - silentMillis;
    formerDriverHeardAtMillis =
        OptionalLong.of(Math.max(heardAtMillis, formerDriverHeardAtMillis.orElse(heardAtMillis)));
  }

  /** Empty if no node remembers an earlier driver, as after a restart of the whole pool. */
  public OptionalLong formerDriverHeardAtMillis() {
    return formerDriverHeardAtMillis;
  }
}
