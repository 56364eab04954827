package carpool.coding;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How evenly some chunks fill a layout, as they are moved about. As in {@link Mappers}, the sum of
 * load²/share is least when every batch and every node has its share.
 */
final class Evenness {
  /** A set of holders that is no batch is taken only where nothing else is left. */
  private static final double STRAY_SHARE = 1e-12;

  private final Map<List<Integer>, Double> batchShares = new HashMap<>();
  private final Map<Integer, Double> nodeShares;
  private final Map<List<Integer>, Double> batchBytes = new HashMap<>();
  private final Map<Integer, Double> nodeBytes = new HashMap<>();

  Evenness(Layout layout, List<Reshaping.Chunk> chunks) {
    layout.batches().forEach(batch -> batchShares.put(batch.holders(), batch.share()));
    nodeShares = layout.heldShares();
    chunks.forEach(chunk -> add(chunk.holders(), chunk.bytes()));
  }

  /** The holders are sorted, here and below. */
  boolean isBatch(List<Integer> holders) {
    return batchShares.containsKey(holders);
  }

  /** Negative bytes take a chunk away. */
  void add(List<Integer> holders, long bytes) {
    batchBytes.merge(holders, (double) bytes, Double::sum);
    holders.forEach(node -> nodeBytes.merge(node, (double) bytes, Double::sum));
  }

  /** By how much the sum would grow for each byte of a chunk, or shrink if they are negative. */
  double costOfAdding(List<Integer> holders, long bytes) {
    double cost =
        (2 * batchBytes.getOrDefault(holders, 0.0) + bytes)
            / batchShares.getOrDefault(holders, STRAY_SHARE);
    for (int node : holders) {
      cost += (2 * bytesOf(node) + bytes) / nodeShares.getOrDefault(node, STRAY_SHARE);
    }
    return cost;
  }

  double bytesOf(int node) {
    return nodeBytes.getOrDefault(node, 0.0);
  }

  double shareOf(int node) {
    return nodeShares.get(node);
  }
}
