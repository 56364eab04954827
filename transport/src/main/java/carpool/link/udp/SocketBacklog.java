package carpool.link.udp;

/**
 * Infers how full a socket's buffer was from how much is read before it runs dry. A node that is
 * short of processor time overflows there, unseen by senders unless it happens to be the acker.
 */
final class SocketBacklog {
  /** Large, so that reading goes before sending: a node hears several frames for each it sends. */
  static final int BATCH_DATAGRAMS = 1024;

  private final int bufferBytes;
  private long bytesSinceDry;
  private int batchDatagrams;

  SocketBacklog(int bufferBytes) {
    this.bufferBytes = bufferBytes;
  }

  void onRead(int length) {
    batchDatagrams++;
    // Roughly what the kernel charges, as it rounds allocations up to a power of two.
    bytesSinceDry += 2 * length + 512;
  }

  void onBatchEnd() {
    if (batchDatagrams < BATCH_DATAGRAMS) {
      bytesSinceDry = 0;
    }
    batchDatagrams = 0;
  }

  /**
   * As with {@link Inbox#isBusy}, a node that cannot catch up stops asking senders to slow down.
   */
  boolean isCrowded() {
    return bytesSinceDry > bufferBytes / 4 && bytesSinceDry < 4L * bufferBytes;
  }
}
