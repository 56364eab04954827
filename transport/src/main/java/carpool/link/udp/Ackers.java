package carpool.link.udp;

import java.util.Arrays;
import java.util.List;

/**
 * Chooses which receiver acknowledges a frame. One is enough, because a frame that is lost is
 * mostly lost at the shared link, for all of them. The duty rotates, so that every receiver gets to
 * say that it is busy, but in runs, so that one ack covers many frames.
 */
final class Ackers {
  /** An array, because every frame looks up each of its receivers twice. */
  private Acker[] byNode = {};

  private int count;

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
    if (node >= byNode.length) {
      byNode = Arrays.copyOf(byNode, 2 * node + 1);
    }
    if (byNode[node] == null) {
      byNode[node] = new Acker(node, nowNanos);
      count++;
    }
    return byNode[node];
  }

  /** How many nodes this sender has had frames for. */
  int count() {
    return count;
  }

  /** Null if that node was never a receiver. */
  Acker find(int node) {
    return node < byNode.length ? byNode[node] : null;
  }
}
