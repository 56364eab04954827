package carpool.planner;

/**
 * How a stage's partitions would be merged into shares.
 *
 * @param size the most partitions in a share
 * @param count how many shares there are
 * @param readers how many reducers read a byte: the partitions of its share, on average
 * @param blockRows how many rows are encoded together
 * @param areByPartner false if partners have shares in common
 */
record ShareModel(int size, double count, double readers, double blockRows, boolean areByPartner) {
  static final ShareModel ONE_PARTITION = new ShareModel(1, 1, 1, BlockSizes.USUAL_ROWS, true);

  /** Sizes count bytes and not rows. A row of the benchmark's largest table takes this many. */
  static final double BYTES_PER_ROW = 20;

  /** A mapper ends its blocks after 32 MiB of rows, which is about this many of that table's. */
  private static final double MAX_ROWS_AT_ONCE = 220_000;

  /**
   * Blocks store the steps between rising ids and times, and the steps are longer the more shares
   * divide the rows. In journal/shares.md a row grows by one byte from 30 shares to 300.
   */
  private static final double STEP_BYTES_PER_DOUBLING = 0.3;

  /** With a codebook each partition has its own steps. These two are from journal/codebooks.md. */
  private static final double CODEBOOK_GROWTH_PER_DOUBLING = 0.016;

  private static final int CODEBOOK_MEASURED_PARTITIONS = 136;

  /** Sizes are taken to come from a small pod. */
  private static final int MEASURED_SHARES = 34;

  /**
   * @param inputBytes of all the stage's inputs, as stored
   * @param ownerShares each owner's share of the partitions
   */
  static ShareModel of(
      double inputBytes,
      double inputs,
      long partitions,
      double[] ownerShares,
      boolean hasPairs,
      boolean hasMulticast) {
    double rows = inputBytes / BYTES_PER_ROW;
    double rowsAtOnce = Math.min(MAX_ROWS_AT_ONCE, rows / inputs);
    int size = BlockSizes.sharePartitions(partitions, rowsAtOnce);
    ShareModel merged = merged(size, partitions, rowsAtOnce, ownerShares, 1);
    ShareModel byPartner = merged(size, partitions, rowsAtOnce, ownerShares, 2);
    if (hasPairs
        && (!hasMulticast || BlockSizes.sharesByPartnerPay(byPartner.count, merged.count))) {
      merged = byPartner;
    }
    var apart = new ShareModel(1, partitions, 1, rowsAtOnce / partitions, true);
    double saving =
        1 - BlockSizes.relativeBytes(merged.blockRows) / BlockSizes.relativeBytes(apart.blockRows);
    return BlockSizes.mergingPays(partitions, saving, rows, hasPairs) ? merged : apart;
  }

  /**
   * @param parts into how many sets each owner's partitions are cut first
   */
  private static ShareModel merged(
      int size, long partitions, double rowsAtOnce, double[] ownerShares, int parts) {
    double count = 0;
    double readers = 0;
    for (double share : ownerShares) {
      double owned = Math.max(1, Math.round(share * partitions / parts));
      count += parts * Math.ceil(owned / size);
      readers += share * Math.min(size, owned);
    }
    return new ShareModel(size, count, readers, rowsAtOnce / count, parts > 1);
  }

  /**
   * The bytes that the stage's rows take, for each byte that was measured in blocks of so many
   * rows. Not all data gains from larger blocks, so none is taken to shrink. In a merged block each
   * row also says which partition it belongs to.
   */
  double growth(double measuredBlockRows) {
    double ratio =
        BlockSizes.relativeBytes(blockRows) / BlockSizes.relativeBytes(measuredBlockRows);
    double slotBytes = log2(readers) / Byte.SIZE;
    double stepBytes = STEP_BYTES_PER_DOUBLING * Math.max(0, log2(count / MEASURED_SHARES));
    return Math.max(1, ratio) + (slotBytes + stepBytes) / BYTES_PER_ROW;
  }

  /**
   * The same if the rows are written with a codebook, which makes the blocks' size matter no more.
   */
  static double growthWithCodebook(long partitions) {
    double doublings = Math.max(0, log2((double) partitions / CODEBOOK_MEASURED_PARTITIONS));
    return BlockSizes.CODEBOOK_RELATIVE_BYTES + CODEBOOK_GROWTH_PER_DOUBLING * doublings;
  }

  private static double log2(double value) {
    return Math.log(value) / Math.log(2);
  }
}
