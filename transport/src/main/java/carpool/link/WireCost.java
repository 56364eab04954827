package carpool.link;

/**
 * What the kernel counts for the bytes we send. journal/congestion-control.md has the calibration.
 */
public final class WireCost {
  static final int ETHERNET_BYTES = 14;
  public static final int IP_AND_UDP_BYTES = 20 + 8;

  /** Opening a connection: the TCP and TLS handshakes. */
  static final int HANDSHAKE_BYTES = 2900;

  /** The TCP header has its timestamp option. */
  private static final int SEGMENT_HEADER_BYTES = ETHERNET_BYTES + 20 + 32;

  private static final int TLS_RECORD_BYTES = 16 << 10;
  private static final int TLS_RECORD_OVERHEAD_BYTES = 22;

  private WireCost() {}

  public static int ofDatagram(int udpPayloadBytes) {
    return ETHERNET_BYTES + IP_AND_UDP_BYTES + udpPayloadBytes;
  }

  /** An estimate: it assumes an acknowledgement for every second segment, and no retransmission. */
  static long ofMessage(int bodyBytes, int segmentBytes) {
    long plain = Message.HEADER_BYTES + bodyBytes;
    long encrypted = plain + ceilDiv(plain, TLS_RECORD_BYTES) * TLS_RECORD_OVERHEAD_BYTES;
    long segments = ceilDiv(encrypted, segmentBytes);
    return encrypted + (segments + segments / 2) * SEGMENT_HEADER_BYTES;
  }

  private static long ceilDiv(long dividend, long divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}
