package carpool.coding;

import java.util.List;

/** What a shuffle of a mirrored table puts on the link, if keys are even. */
final class MirroredCost {
  /** Measured on the night's scan events: the bytes of a row, by the rows encoded with it. */
  private static final double[] PIECE_ROWS = {1, 10, 30, 100, 300, 1_000, 30_000};

  private static final double[] ROW_BYTES = {110, 51.1, 38.3, 32.7, 28.8, 26.0, 23.1};
  private static final int CONTROL_BYTES_PER_PIECE = 20;

  private MirroredCost() {}

  static double bytesPerRow(Layout layout, List<Cut> chunks) {
    List<Member> pairs = layout.overPairs().members();
    int count = pairs.size();
    double capacity = Member.totalCapacity(pairs);
    PairIndex index = new PairIndex(layout.pairs());
    double[][][] units = new double[count][count][count];
    for (Cut chunk : chunks) {
      List<Integer> batch = index.batchOf(chunk.holders(), node -> true);
      for (Member owner : pairs) {
        double rows = chunk.rows() * owner.capacity() / capacity;
        units[batch.get(0)][batch.get(1)][owner.node()] += rows * rowBytes(rows);
      }
    }
    double bytes = (double) CONTROL_BYTES_PER_PIECE * chunks.size() * count;
    for (int i = 0; i < count; i++) {
      for (int j = i + 1; j < count; j++) {
        for (int k = j + 1; k < count; k++) {
          long[] group = {(long) units[j][k][i], (long) units[i][k][j], (long) units[i][j][k]};
          bytes += Split.fit(group).length();
        }
      }
    }
    return bytes / chunks.stream().mapToLong(Cut::rows).sum();
  }

  /** The most that a node holds, over its share. */
  static double imbalance(Layout layout, List<Cut> chunks) {
    double rows = chunks.stream().mapToLong(Cut::rows).sum();
    return new Pod(layout.members())
        .imbalance(chunks.stream().map(it -> new Batch(it.holders(), it.rows() / rows)).toList());
  }

  private static double rowBytes(double rows) {
    for (int i = 1; i < PIECE_ROWS.length; i++) {
      if (rows < PIECE_ROWS[i]) {
        double part =
            Math.log(Math.max(1, rows) / PIECE_ROWS[i - 1])
                / Math.log(PIECE_ROWS[i] / PIECE_ROWS[i - 1]);
        return ROW_BYTES[i - 1] + part * (ROW_BYTES[i] - ROW_BYTES[i - 1]);
      }
    }
    return ROW_BYTES[ROW_BYTES.length - 1];
  }
}
