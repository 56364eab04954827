package carpool.planner;

/**
 * Rows compress worse in small blocks, so a mapper encodes several partitions of one owner together
 * as a share. A driver sizes the shares by these rules, and the planner foresees its decisions by
 * them. See journal/shares.md.
 */
public final class BlockSizes {
  /** Every reducer reads its whole share, so this bounds how often a row is read in vain. */
  public static final int MAX_SHARE_PARTITIONS = 16;

  /** Sizes that do not say how they were measured are taken to be of blocks this large. */
  public static final int USUAL_ROWS = 2_000;

  /**
   * What the benchmark's log takes with a codebook, against ordinary blocks of {@link #USUAL_ROWS}.
   * Other data may gain more, or nothing. See journal/codebooks.md.
   */
  public static final double CODEBOOK_RELATIVE_BYTES = 0.8;

  /** A block of more rows than this is hardly smaller for each of them. */
  private static final int ENOUGH_ROWS = 6_000;

  /** Below this part of the bytes, merging is not worth the rows that reducers decode in vain. */
  private static final double MIN_SAVING_WITH_PAIRS = 0.02;

  /**
   * Without pairs, merging costs more: owners can no longer be chosen by the partitions' sizes, and
   * the writers of an output's second copy can be loaded less evenly.
   */
  private static final double MIN_SAVING_WITHOUT_PAIRS = 0.1;

  private static final double MIN_ROWS_WITHOUT_PAIRS = 1e6;

  private static final double MAX_MORE_SHARES_BY_PARTNER = 1.15;

  /** Dividing reads a share, writes it and reads it again, so fewer readers gain nothing. */
  private static final int MIN_DIVIDED_PARTITIONS = 4;

  /** From so many jobs on, dividing a share costs less than each job's reading all its columns. */
  private static final int MANY_JOBS = 4;

  /** A share stays in the page cache from one job to the next only if about so many like it fit. */
  private static final int CACHED_SHARES = 16;

  /** Each node is sent a stage's codebook twice, and training it takes seconds. */
  private static final double MIN_CODEBOOK_ROWS_PER_NODE = 200_000;

  private BlockSizes() {}

  /** Whether a stage that shuffles so many of a table's rows tries a codebook. */
  public static boolean codebookPays(double rows, int nodes, boolean hasPairs) {
    return hasPairs && rows >= MIN_CODEBOOK_ROWS_PER_NODE * nodes;
  }

  /** The page cache serves all the reducers of a share of up to this size. */
  public static long maxUndividedBytes(long nodeMemoryBytes) {
    return Limits.pageCacheBytes(nodeMemoryBytes);
  }

  /**
   * Whether a node divides a share into its partitions once, before any reducer reads it.
   *
   * @param jobs how many read the share
   */
  public static boolean isDivided(
      int sharePartitions, double shareBytes, int jobs, long maxUndividedBytes) {
    long limitBytes = jobs >= MANY_JOBS ? maxUndividedBytes / CACHED_SHARES : maxUndividedBytes;
    return sharePartitions >= MIN_DIVIDED_PARTITIONS && shareBytes > limitBytes;
  }

  /** What a row takes in a block of so many, against a large block. Fitted to measurements. */
  public static double relativeBytes(double rows) {
    return 1 + 4 / Math.sqrt(Math.max(1, rows));
  }

  /**
   * The most partitions in a share. It is a power of two, so that the shares of two stages that are
   * joined nest. It also keeps the driver's table of piece sizes small, where it can.
   *
   * @param rowsAtOnce about how many rows a mapper encodes together, over all partitions
   */
  public static int sharePartitions(long partitions, double rowsAtOnce) {
    int size = 1;
    while (size < MAX_SHARE_PARTITIONS
        && (size * rowsAtOnce / partitions < ENOUGH_ROWS
            || partitions / size > Limits.ENOUGH_PARTITIONS)) {
      size *= 2;
    }
    return size;
  }

  /**
   * Whether each partner gets shares of its own, so that only one of them need read or divide a
   * share. That makes the blocks of small nodes smaller.
   */
  public static boolean sharesByPartnerPay(double sharesByPartner, double sharesByPair) {
    return sharesByPartner <= MAX_MORE_SHARES_BY_PARTNER * sharesByPair;
  }

  /**
   * @param saving the part of the stage's bytes that merging its partitions into shares saves
   * @param rows about how many the stage shuffles
   */
  public static boolean mergingPays(long partitions, double saving, double rows, boolean hasPairs) {
    return partitions > Limits.ENOUGH_PARTITIONS
        || (hasPairs
            ? saving >= MIN_SAVING_WITH_PAIRS
            : saving >= MIN_SAVING_WITHOUT_PAIRS && rows >= MIN_ROWS_WITHOUT_PAIRS);
  }
}
