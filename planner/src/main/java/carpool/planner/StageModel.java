package carpool.planner;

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
    ShareModel shares) {

  /** One for each input and share. */
  double pieces() {
    return inputs * shares.count();
  }

  /** Whether a frame of it has several receivers. */
  boolean needsMulticast() {
    return r > 1 || receivers > 1;
  }

  double inboxBytes() {
    return deliveredBytes * receivers;
  }

  /** Without multicast, each of a frame's receivers is sent its own copy. */
  double sentBytes(boolean multicast) {
    return multicast ? frameBytes : inboxBytes();
  }

  /** From the scan until the inboxes are verified. */
  DiskTraffic diskTraffic(double scannedBytes) {
    return deliveryTraffic()
        .plusRead(DiskUse.SCAN, scannedBytes * r, table == null ? 0 : inputs * r)
        .plusWritten(DiskUse.MAP_OUTPUT, bytes * r);
  }

  /**
   * A frame that serves g owners is made of g pieces, and each receiver reads the g-1 that are not
   * its own. Every mapper of a piece seeks it once, whether to send it or to cancel it.
   */
  DiskTraffic deliveryTraffic() {
    double gain = frameBytes == 0 ? 1 : deliveredBytes / frameBytes;
    return DiskTraffic.NONE
        .plusRead(DiskUse.SEND, deliveredBytes, pieces())
        .plusRead(DiskUse.CANCEL, inboxBytes() * (gain - 1), pieces() * (r - 1))
        .plusWritten(DiskUse.INBOX, inboxBytes())
        .plusRead(DiskUse.VERIFY, inboxBytes(), 0);
  }
}
