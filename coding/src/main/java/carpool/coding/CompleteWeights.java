package carpool.coding;

import java.util.Arrays;
import java.util.List;

/**
 * Product weights for the complete family.
 *
 * <p>A node's share of the data grows more slowly than its weight, so the weights are solved for.
 * This is the problem of conditional Poisson sampling: find the weights that give wanted inclusion
 * probabilities (Chen, Dempster and Liu, 1994).
 */
final class CompleteWeights {
  private static final int MAX_ROUNDS = 500;
  private static final double TOLERANCE = 1e-10;

  /**
   * No weight makes a node hold everything. One whose capacity asks for that still misses this part
   * of what an average node misses.
   */
  private static final double MIN_MISSED = 0.1;

  private CompleteWeights() {}

  /** A weight for each member, in order, such that it holds its {@link #heldShares share}. */
  static double[] solve(List<Member> members, int r) {
    double[] weights = new double[members.size()];
    Arrays.fill(weights, 1);
    if (members.size() == r) {
      return weights;
    }
    double[] wanted = heldShares(members, r);
    double error = 1;
    for (int round = 0; round < MAX_ROUNDS && error > TOLERANCE; round++) {
      double[] odds = oddsOfHolding(weights, r);
      error = 0;
      for (int k = 0; k < weights.length; k++) {
        double ratio = wanted[k] / (1 - wanted[k]) / odds[k];
        error = Math.max(error, Math.abs(ratio - 1));
        // All weights move at once, and whole steps would overshoot.
        weights[k] *= Math.sqrt(ratio);
      }
    }
    return weights;
  }

  /** The share of a table that each member holds: by capacity, up to nearly all. They sum to r. */
  static double[] heldShares(List<Member> members, int r) {
    double most = 1 - MIN_MISSED * (1 - (double) r / members.size());
    double[] descending =
        members.stream().mapToDouble(m -> -m.capacity()).sorted().map(c -> -c).toArray();
    double copiesLeft = r;
    double capacityLeft = Member.totalCapacity(members);
    for (int k = 0; k < descending.length - 1; k++) {
      if (descending[k] * copiesLeft / capacityLeft > most) {
        copiesLeft -= most;
        capacityLeft -= descending[k];
      }
    }
    double perCapacity = copiesLeft / capacityLeft;
    return members.stream().mapToDouble(m -> Math.min(most, m.capacity() * perCapacity)).toArray();
  }

  /** For each node, the size of the batches that it holds over the size of those it does not. */
  private static double[] oddsOfHolding(double[] weights, int r) {
    int n = weights.length;
    // after[k][j] is the sum, over all j-subsets of the nodes from k on, of their product.
    double[][] after = new double[n + 1][];
    after[n] = noNodes(r);
    for (int k = n - 1; k >= 0; k--) {
      after[k] = with(after[k + 1], weights[k]);
    }
    double[] before = noNodes(r);
    double[] odds = new double[n];
    for (int k = 0; k < n; k++) {
      odds[k] = weights[k] * joint(before, after[k + 1], r - 1) / joint(before, after[k + 1], r);
      before = with(before, weights[k]);
    }
    return odds;
  }

  private static double[] noNodes(int r) {
    double[] sums = new double[r + 1];
    sums[0] = 1;
    return sums;
  }

  private static double[] with(double[] sums, double weight) {
    double[] next = sums.clone();
    for (int size = 1; size < sums.length; size++) {
      next[size] += weight * sums[size - 1];
    }
    return next;
  }

  private static double joint(double[] left, double[] right, int size) {
    double sum = 0;
    for (int fromLeft = 0; fromLeft <= size; fromLeft++) {
      sum += left[fromLeft] * right[size - fromLeft];
    }
    return sum;
  }
}
