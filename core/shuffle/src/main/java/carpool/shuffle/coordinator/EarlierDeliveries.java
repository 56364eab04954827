package carpool.shuffle.coordinator;

import carpool.link.Digest;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.RecoveryListing;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The bundles that nodes received under an earlier driver. They need not be offered again. There
 * may be one for every input and node, so each takes a bit.
 */
final class EarlierDeliveries {
  /** A share is the partitions of some of a node's bundles. They are numbered through the pod. */
  private final Map<Integer, Map<List<Integer>, Integer>> sharesByNode = new HashMap<>();

  /** By input and then root, the shares of it that were received. */
  private final Map<Integer, Map<Digest, BitSet>> received = new HashMap<>();

  private int shares;

  void add(int node, RecoveryListing.Received bundle) {
    int share =
        sharesByNode
            .computeIfAbsent(node, key -> new HashMap<>())
            .computeIfAbsent(bundle.partitions(), key -> shares++);
    received
        .computeIfAbsent(bundle.input(), key -> new HashMap<>())
        .computeIfAbsent(bundle.root(), key -> new BitSet())
        .set(share);
  }

  /** How many bundles of exactly these partitions the node has received. */
  long count(int node, List<Integer> partitions) {
    Integer share = sharesByNode.getOrDefault(node, Map.of()).get(partitions);
    return share == null
        ? 0
        : received.values().stream()
            .filter(byRoot -> byRoot.values().stream().anyMatch(shares -> shares.get(share)))
            .count();
  }

  boolean cover(int node, MapReport accepted, List<Integer> partitions) {
    for (var byRoot : received.getOrDefault(accepted.input(), Map.of()).entrySet()) {
      for (var share : sharesByNode.getOrDefault(node, Map.of()).entrySet()) {
        if (byRoot.getValue().get(share.getValue())
            && new RecoveryListing.Received(accepted.input(), byRoot.getKey(), share.getKey())
                .covers(accepted.root(), partitions)) {
          return true;
        }
      }
    }
    return false;
  }
}
