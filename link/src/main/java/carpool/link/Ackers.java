package carpool.link;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses which receiver acknowledges a frame. One is enough, because a frame that is lost is
 * mostly lost at the shared link, for all of them. The duty rotates, so that every receiver gets to
 * say that it is busy, but in runs, so that one ack covers many frames.
 */
final class Ackers {
  private static final int RUN_BYTES = 128 << 10;

  private final Map<Integer, Acker> byNode = new HashMap<>();
  private Acker current;
  private int runBytes;

  /** Null if every receiver is gone. */
  Acker choose(List<Integer> receivers, int payloadBytes, long nowNanos) {
    boolean runGoesOn =
        current != null
            && runBytes < RUN_BYTES
            && current.isAnswering()
            && receivers.contains(current.node);
    if (!runGoesOn) {
      current = next(receivers, nowNanos);
      runBytes = 0;
    }
    runBytes += payloadBytes;
    return current;
  }

  /** Null if that node was never a receiver. */
  Acker find(int node) {
    return byNode.get(node);
  }

  Collection<Acker> all() {
    return byNode.values();
  }

  private Acker next(List<Integer> receivers, long nowNanos) {
    Acker best = null;
    Acker resting = null;
    for (int node : receivers) {
      Acker acker = byNode.computeIfAbsent(node, n -> new Acker(n, nowNanos));
      if (acker.isAnswering() || acker.isDueForTrial(nowNanos)) {
        best = longerUnused(best, acker);
      } else if (!acker.isGone()) {
        resting = longerUnused(resting, acker);
      }
    }
    return best != null ? best : resting;
  }

  private static Acker longerUnused(Acker firstOrNull, Acker second) {
    return firstOrNull == null || second.wasChosenBefore(firstOrNull) ? second : firstOrNull;
  }
}
