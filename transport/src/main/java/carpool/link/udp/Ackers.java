package carpool.link.udp;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses which receiver acknowledges a frame. One is enough, because a frame that is lost is
 * mostly lost at the shared link, for all of them. The duty rotates, so that every receiver gets to
 * say that it is busy, but in runs, so that one ack covers many frames.
 */
final class Ackers {
  private final Map<Integer, Acker> byNode = new HashMap<>();

  /** Null if every receiver is gone. */
  Acker choose(List<Integer> receivers, long nowNanos) {
    Acker best = null;
    Acker resting = null;
    for (int node : receivers) {
      Acker acker = get(node, nowNanos);
      if (acker.isAnswering()) {
        best = best == null || acker.goesBefore(best) ? acker : best;
      } else if (acker.isDueForTrial(nowNanos)) {
        return acker;
      } else if (!acker.isGone(nowNanos)) {
        resting = resting == null || acker.goesBefore(resting) ? acker : resting;
      }
    }
    return best != null ? best : resting;
  }

  Acker get(int node, long nowNanos) {
    return byNode.computeIfAbsent(node, n -> new Acker(n, nowNanos));
  }

  /** How many nodes this sender has had frames for. */
  int count() {
    return byNode.size();
  }

  /** Null if that node was never a receiver. */
  Acker find(int node) {
    return byNode.get(node);
  }
}
