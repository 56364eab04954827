package carpool.planner;

/**
 * What connects the nodes.
 *
 * @param linkBytesPerSecond of the one link that all nodes share
 * @param snooping whether the switches give a card only the multicast addresses that it has joined
 * @param mtu the largest packet, in bytes
 */
public record Network(double linkBytesPerSecond, boolean multicast, boolean snooping, int mtu) {
  /** That of the emulated link, on which the planner was calibrated. */
  public static final int JUMBO_MTU = 9000;

  /** A datagram's headers and its share of the acknowledgements: journal/congestion-control.md. */
  private static final double OVERHEAD_BYTES_PER_PACKET = 90;

  public Network(double linkBytesPerSecond, boolean multicast) {
    this(linkBytesPerSecond, multicast, true, JUMBO_MTU);
  }

  /** Bytes on the link for each byte of payload. */
  double wireFactor(Calibration calibration) {
    return calibration.wireFactor() + OVERHEAD_BYTES_PER_PACKET * (1.0 / mtu - 1.0 / JUMBO_MTU);
  }
}
