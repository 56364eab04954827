package carpool.planner;

/**
 * What the exchange reads and writes between a stage's maps and its reducers. A daemon that has a
 * buffer works through a large stage in passes, and so in long runs. Any other reads each piece
 * when it is needed.
 */
final class ExchangeDisks {
  /** Two passes share the buffer, and the mean one fills nine tenths of its half. */
  private static final double PASS_SHARE_OF_BUFFER = 0.45;

  /** A stage that takes less of the buffer than this is left to the page cache. */
  private static final double MIN_SHARE_OF_BUFFER = 0.125;

  /** Linux's default. */
  private static final int READ_AHEAD_BYTES = 128 << 10;

  private final PodModel pod;

  /** The share of the keys that nodes with a buffer own. */
  private final double bufferedShare;

  private final double bufferBytes;

  /** How often readers fill their buffers for each byte that they read. */
  private final double fillsPerByte;

  ExchangeDisks(PodModel pod) {
    this.pod = pod;
    double share = 0;
    double bytes = 0;
    double fills = 0;
    for (var member : pod.members) {
      Machine machine = pod.machine(member.node());
      long own = Limits.shuffleBufferBytes(machine.memoryBytes());
      double keyShare = pod.keyShare(member.node());
      share += own > 0 ? keyShare : 0;
      bytes += own;
      fills += keyShare / Limits.taskBufferBytes(machine.memoryBytes(), machine.cores());
    }
    this.bufferedShare = Math.min(1, share);
    this.bufferBytes = bytes;
    this.fillsPerByte = fills;
  }

  /** Until the inboxes are verified. */
  DiskTraffic delivery(StageModel stage) {
    double inPasses = shareInPasses(stage);
    return inPasses(stage)
        .times(inPasses)
        .plus(pieceByPiece(stage).times(1 - inPasses))
        .plusWritten(DiskUse.INBOX, stage.inboxBytes());
  }

  /** For reading one copy of all the stage's shares, each in the order of its inputs. */
  double seeksToRead(StageModel stage) {
    double inPasses = shareInPasses(stage);
    double runs = Math.min(stage.pieces(), passes(stage) * stage.bytes() * fillsPerByte);
    return inPasses * runs + (1 - inPasses) * seeksForPieces(stage);
  }

  /** Each pass reads its run of every map output, once, and what it receives is checked at once. */
  private DiskTraffic inPasses(StageModel stage) {
    double seeks = stage.inputs() * passes(stage);
    double sentBytes = stage.deliveredBytes();
    double otherBytes = stage.r() == 1 ? 0 : stage.bytes() * stage.r() - sentBytes;
    return DiskTraffic.NONE
        .plusRead(DiskUse.SEND, sentBytes, seeks)
        .plusRead(DiskUse.CANCEL, otherBytes, seeks * (stage.r() - 1));
  }

  /**
   * A frame that serves g owners is made of g pieces, and each receiver reads the g-1 that are not
   * its own. Every mapper of a piece seeks it once, whether to send it or to cancel it.
   */
  private DiskTraffic pieceByPiece(StageModel stage) {
    double gain = stage.frameBytes() == 0 ? 1 : stage.deliveredBytes() / stage.frameBytes();
    return DiskTraffic.NONE
        .plusRead(DiskUse.SEND, stage.deliveredBytes(), seeksForPieces(stage))
        .plusRead(
            DiskUse.CANCEL,
            stage.inboxBytes() * (gain - 1),
            seeksForPieces(stage) * (stage.r() - 1))
        .plusRead(DiskUse.VERIFY, stage.inboxBytes(), 0);
  }

  /** Where the page cache can keep what the kernel reads ahead, tiny pieces share a seek. */
  private double seeksForPieces(StageModel stage) {
    return stage.bytes() * stage.r() + stage.inboxBytes() < pod.pageCacheBytes
        ? Math.min(stage.pieces(), stage.inputs() + stage.bytes() / READ_AHEAD_BYTES)
        : stage.pieces();
  }

  private double shareInPasses(StageModel stage) {
    boolean isPushed = stage.needsMulticast() || pod.members.size() > Limits.MAX_FETCHING_NODES;
    return isPushed && buffersFilled(stage) > MIN_SHARE_OF_BUFFER ? bufferedShare : 0;
  }

  private double passes(StageModel stage) {
    return Math.min(stage.owners(), Math.ceil(buffersFilled(stage) / PASS_SHARE_OF_BUFFER));
  }

  private double buffersFilled(StageModel stage) {
    double bytes = (stage.bytes() * stage.r() + stage.inboxBytes()) * (stage.isOneSided() ? 2 : 1);
    return bufferBytes == 0 ? 0 : bytes * bufferedShare / bufferBytes;
  }
}
