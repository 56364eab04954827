package carpool.coding;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a shuffle of some chunks of a mirrored table loses because they do not fill all batches
 * evenly. A small table, or one append of a large one, leaves most batches empty. Its units then
 * have nothing to share a frame with, and coding gains nothing.
 */
public final class MirroredPadding {
  /** All the groups of so many batches are looked at. */
  private static final int SAMPLED_BATCHES = 256;

  private final List<Pair> pairs;
  private final Map<Integer, Double> sizeByBatch = new TreeMap<>();

  private MirroredPadding(Layout layout, List<Batch> chunks) {
    pairs = layout.pairs();
    PairIndex index = new PairIndex(pairs);
    for (Batch chunk : chunks) {
      List<Integer> batch = index.batchOf(chunk.holders(), node -> true);
      if (batch.size() == 2) {
        sizeByBatch.merge(keyOf(batch.get(0), batch.get(1)), chunk.share(), Double::sum);
      }
    }
  }

  /**
   * An estimate of the coded load, as a multiple of {@link Layout#theoryLoad}: from 1 to 2.
   *
   * @param chunks the holders of each, and its size in any unit
   */
  public static double of(Layout layout, List<Batch> chunks) {
    return new MirroredPadding(layout, chunks).estimate();
  }

  /** A group sends half of its three units, or the largest of them if that is more. */
  private double estimate() {
    List<Integer> batches = List.copyOf(sizeByBatch.keySet());
    int samples = Math.min(SAMPLED_BATCHES, batches.size());
    double even = 0;
    double padded = 0;
    for (long sample = 0; sample < samples; sample++) {
      int batch = batches.get((int) (sample * batches.size() / samples));
      int first = batch / pairs.size();
      int second = batch % pairs.size();
      for (int owner = 0; owner < pairs.size(); owner++) {
        double own = owner == first || owner == second ? 0 : unit(first, second, owner);
        if (own > 0) {
          double ofFirst = unit(second, owner, first);
          double ofSecond = unit(first, owner, second);
          double largest = Math.max(own, Math.max(ofFirst, ofSecond));
          even += own;
          padded += own * Math.max(1, 2 * largest / (own + ofFirst + ofSecond));
        }
      }
    }
    return even == 0 ? 1 : padded / even;
  }

  private double unit(int holder, int otherHolder, int owner) {
    return sizeByBatch.getOrDefault(keyOf(holder, otherHolder), 0.0) * pairs.get(owner).capacity();
  }

  private int keyOf(int pair, int otherPair) {
    return Math.min(pair, otherPair) * pairs.size() + Math.max(pair, otherPair);
  }
}
