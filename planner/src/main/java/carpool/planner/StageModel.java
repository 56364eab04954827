package carpool.planner;

import carpool.coding.Family;
import carpool.planner.Workload.Stage;

/**
 * One shuffle as one pod would run it.
 *
 * @param table the largest that it scans, which decides its code; null if it scans none
 * @param r how many nodes map each input
 * @param receivers how many nodes store each owner's rows: 2 if both partners of a pair listen
 * @param bytes of one copy of its map output, in blocks of the size that this pod makes
 * @param deliveredBytes the part of that which its owners have not mapped themselves
 * @param frameBytes what the code sends for that, with each frame counted once
 * @param inputs how many chunks or partitions it maps
 * @param dividedShare the share of its bytes that nodes write again as runs, because it is sorted
 *     or its shares are large
 * @param owners how many nodes or pairs its partitions are dealt to
 */
record StageModel(
    Stage stage,
    Stored table,
    int r,
    int receivers,
    double bytes,
    double deliveredBytes,
    double frameBytes,
    double inputs,
    ShareModel shares,
    int owners,
    double dividedShare,
    boolean hasCodebook) {

  /** A mapper's report has its checksum, and a few bits for the size of each piece. */
  private static final double REPORT_BYTES = 50;

  private static final double REPORT_BYTES_PER_SHARE = 1.5;

  /** The input's number, a tag, and the sizes of the pieces. */
  private static final double BUNDLE_HEADER_BYTES = 22;

  /** An entry in a list of sizes, and the header of a span of coded bytes. */
  private static final double UNIT_HEADER_BYTES = 24;

  /** Empty bundles are not sent, and one with a single row has about this many bytes. */
  private static final double MIN_BUNDLE_BYTES = 20;

  /** One for each input and owner. */
  double bundles() {
    return Math.min(inputs * owners, bytes / MIN_BUNDLE_BYTES);
  }

  /** One for each owner and batch, or for each two owners if it is not coded. */
  double units() {
    double unitShare = r > 1 ? table.layout.meanUnitShare() : 1.0 / owners / owners;
    return unitShare == 0 ? 0 : Math.min(bundles(), 1 / unitShare);
  }

  /** What the mappers tell the driver. */
  double reportBytes() {
    return inputs * r * (REPORT_BYTES + REPORT_BYTES_PER_SHARE * shares.count());
  }

  /** What its frames carry besides rows. A bundle's header is coded along with its rows. */
  double headerBytes() {
    return bundles() * BUNDLE_HEADER_BYTES * frameBytes / Math.max(1, bytes)
        + units() * UNIT_HEADER_BYTES;
  }

  /** The same rows, as they are sent to nodes that can cancel nothing. */
  StageModel uncoded() {
    return new StageModel(
        stage,
        table,
        1,
        1,
        bytes,
        deliveredBytes,
        deliveredBytes,
        inputs,
        shares,
        owners,
        dividedShare,
        hasCodebook);
  }

  /** What all receivers together write by dividing shares. Their blocks are large again. */
  double dividedBytes() {
    return stage.bytes() * dividedShare * readingNodes();
  }

  /**
   * How many of its receivers read a share. Both do to keep its runs, or to write an output twice.
   */
  int readingNodes() {
    return shares.areByPartner() && !stage.isKept() && !stage.feedsOutput() ? 1 : receivers;
  }

  /** One for each input and share. */
  double pieces() {
    return inputs * shares.count();
  }

  /** Whether a frame of it has several receivers. */
  boolean needsMulticast() {
    return r > 1 || receivers > 1;
  }

  /** Whether one partner of each pair does all its work, and that of the jobs that read it. */
  boolean isOneSided() {
    return r == 2 && table.layout.family() == Family.MIRRORED;
  }

  double inboxBytes() {
    return deliveredBytes * receivers;
  }

  /** Without multicast, each of a frame's receivers is sent its own copy. */
  double sentBytes(boolean multicast) {
    return multicast ? frameBytes : inboxBytes();
  }
}
