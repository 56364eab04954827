package carpool.link.udp;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The receivers of one node's frames in a stage over mirrored pairs, where nodes 2k and 2k + 1 are
 * partners. Each frame is for two other pairs, and consecutive frames share the first of them.
 */
final class MirroredTraffic {
  private final int self;
  private final int pairs;

  /** Both count from the sender's own pair, so that the senders do not all start with one pair. */
  private int first = 1;

  private int second = 1;

  MirroredTraffic(int self, int pairs) {
    this.self = self;
    this.pairs = pairs;
  }

  List<List<Integer>> otherPairs() {
    return IntStream.range(1, pairs).mapToObj(i -> List.of(node(i), node(i) + 1)).toList();
  }

  /** Partners take turns to send. It starts again once every two pairs have had their frame. */
  List<Integer> nextReceivers() {
    do {
      if (++second == pairs) {
        first = first + 2 == pairs ? 1 : first + 1;
        second = first + 1;
      }
    } while ((first + second + self) % 2 != 0);
    return List.of(node(first), node(first) + 1, node(second), node(second) + 1);
  }

  private int node(int pairsAfterOwn) {
    return 2 * ((self / 2 + pairsAfterOwn) % pairs);
  }
}
