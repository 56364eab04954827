package carpool.shuffle.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * Which nodes fetch a shuffle's partitions although these were sent to others, and how much more of
 * that P6 allows. All the stages that read the shuffle share one. See journal/lagging-nodes.md.
 */
public final class ExtraFetches {
  /** P6 allows half of the computed load again. The rest is for the calls of later readers. */
  private static final double MAX_EXCESS = 0.35;

  private final ShuffleMetrics metrics;
  private final IntToLongFunction bytesOf;
  private final IntFunction<List<Integer>> holdersOf;
  private final Map<Integer, List<Integer>> fetchersByPartition = new HashMap<>();

  /** What the shuffle will have sent once the fetches that are under way have ended. */
  private long expectedBytes;

  public ExtraFetches(
      ShuffleMetrics metrics, IntToLongFunction bytesOf, IntFunction<List<Integer>> holdersOf) {
    this.metrics = metrics;
    this.bytesOf = bytesOf;
    this.holdersOf = holdersOf;
  }

  /** The nodes other than its holders that have the partition, or are to fetch it. */
  public List<Integer> fetchers(int partition) {
    return fetchersByPartition.getOrDefault(partition, List.of());
  }

  public long bytesLacking(int node, List<Integer> partitions) {
    return lacking(node, partitions).stream().mapToLong(bytesOf::applyAsLong).sum();
  }

  /** The node is to fetch these partitions at the shuffle's cost. */
  public void reserve(int node, List<Integer> partitions) {
    expectedBytes = expectedBytes() + bytesLacking(node, partitions);
    addFetcher(node, partitions);
  }

  /** Returns those of the partitions that are new to the node. */
  List<Integer> addFetcher(int node, List<Integer> partitions) {
    List<Integer> added = lacking(node, partitions);
    added.forEach(
        it -> fetchersByPartition.computeIfAbsent(it, key -> new ArrayList<>()).add(node));
    return added;
  }

  public boolean canAfford(long bytes) {
    // What an earlier driver has sent is in neither the computed nor the measured bytes.
    double load = Math.max(metrics.computedBytes, metrics.mapsReused > 0 ? metrics.theoryBytes : 0);
    return bytes == 0 || expectedBytes() + bytes - metrics.computedBytes <= MAX_EXCESS * load;
  }

  private long expectedBytes() {
    return Math.max(expectedBytes, metrics.measuredBytes());
  }

  private List<Integer> lacking(int node, List<Integer> partitions) {
    return partitions.stream()
        .distinct()
        .filter(it -> !fetchers(it).contains(node) && !holdersOf.apply(it).contains(node))
        .toList();
  }
}
