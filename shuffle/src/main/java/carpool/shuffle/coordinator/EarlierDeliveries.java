package carpool.shuffle.coordinator;

import carpool.link.Digest;
import carpool.shuffle.protocol.ReceivedBundles;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * The bundles that nodes received under an earlier driver, which need not be pushed again. There
 * may be one for every input and node, so each takes a bit. This is only a hint: an owner still
 * verifies all that it has, and fetches what is wrong.
 */
final class EarlierDeliveries {
  /** A share is the partitions of some of a node's bundles. They are numbered through the pod. */
  private final Map<Integer, Map<List<Integer>, Integer>> sharesByNode = new HashMap<>();

  /** By input and the prefix of its checksum, the shares of it that were received. */
  private final Map<Long, BitSet> received = new HashMap<>();

  private final Map<Integer, Integer> countsByShare = new HashMap<>();

  void add(int node, ReceivedBundles bundles) {
    int share =
        sharesByNode
            .computeIfAbsent(node, key -> new HashMap<>())
            .computeIfAbsent(List.copyOf(bundles.getPartitionsList()), key -> countsByShare.size());
    int count = Math.min(bundles.getInputsCount(), bundles.getChecksumPrefixesCount());
    countsByShare.merge(share, count, Integer::sum);
    for (int i = 0; i < count; i++) {
      long key = key(bundles.getInputs(i), bundles.getChecksumPrefixes(i));
      received.computeIfAbsent(key, any -> new BitSet()).set(share);
    }
  }

  private static long key(int input, int checksumPrefix) {
    return (long) input << Integer.SIZE | Integer.toUnsignedLong(checksumPrefix);
  }

  boolean isEmpty() {
    return received.isEmpty();
  }

  /** Of how many outputs the node has received all of these partitions. */
  long count(int node, List<Integer> partitions) {
    return Arrays.stream(sharesWith(node, partitions)).mapToLong(countsByShare::get).sum();
  }

  private int[] sharesWith(int node, List<Integer> partitions) {
    return sharesByNode.getOrDefault(node, Map.of()).entrySet().stream()
        .filter(
            share -> !partitions.isEmpty() && Set.copyOf(share.getKey()).containsAll(partitions))
        .mapToInt(Map.Entry::getValue)
        .toArray();
  }

  /** Tells, for an input and its accepted checksum, whether the node has these partitions of it. */
  BiPredicate<Integer, Digest> heldBy(int node, List<Integer> partitions) {
    int[] shares = sharesWith(node, partitions);
    return (input, checksum) -> {
      BitSet held = shares.length == 0 ? null : received.get(key(input, (int) checksum.high()));
      for (int i = 0; held != null && i < shares.length; i++) {
        if (held.get(shares[i])) {
          return true;
        }
      }
      return false;
    };
  }
}
