package carpool.link;

/**
 * Bounds the bytes that one connection has in flight by the delay that they add.
 *
 * <p>TCP slows down only when a queue overflows, and a machine's queue can hold many seconds of a
 * congested network's traffic. Pings, ZooKeeper's heartbeats and Spark's messages wait in the same
 * queue, so a node that sent at its full rate would look dead. The window shrinks while packets
 * wait for longer than {@link #MAX_QUEUE_MICROS}, and grows otherwise. All connections through one
 * queue see the same delay, so they need not know of each other. A connection that has never seen
 * such a delay has no limit. See journal/node-states.md.
 */
public final class SendWindow {
  /** The longest that rows, whether in calls or in frames, may make other packets wait. */
  public static final long MAX_QUEUE_MICROS = 250_000;

  /** Each slice changes the window by up to these parts of itself. */
  private static final double MAX_SHRINKAGE = 0.5;

  private static final double MAX_GROWTH = 0.25;

  private double windowBytes = Double.POSITIVE_INFINITY;

  /** Taken as the round trip without any queue, so that a distant peer is not held back. */
  private long shortestMicros = Long.MAX_VALUE;

  /**
   * Says whether another slice may be sent now. The caller must then send it.
   *
   * @param inFlightBytes sent and not yet acknowledged
   * @param roundTripMicros TCP's smoothed estimate
   */
  boolean admitsSlice(long inFlightBytes, long roundTripMicros) {
    shortestMicros = Math.min(shortestMicros, roundTripMicros);
    if (inFlightBytes >= windowBytes) {
      return false;
    }
    double room = 1 - (double) (roundTripMicros - shortestMicros) / MAX_QUEUE_MICROS;
    if (room >= 0) {
      windowBytes += MAX_GROWTH * room * Message.SLICE_BYTES;
    } else {
      double used = Math.min(windowBytes, inFlightBytes + Message.SLICE_BYTES);
      // A window of one byte admits a slice whenever all before it have been acknowledged.
      windowBytes = Math.max(1, used - MAX_SHRINKAGE * Message.SLICE_BYTES);
    }
    return true;
  }
}
