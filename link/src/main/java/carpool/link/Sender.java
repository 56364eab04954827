package carpool.link;

import carpool.link.Acker.Flight;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decides when a frame is sent, repaired or given up. A pure state machine: it owns no socket,
 * thread or clock. Frames of all transmissions share one window, so tiny ones follow each other
 * unhindered.
 */
final class Sender {
  static final int MAX_ATTEMPTS = 4;

  /** How long after it was sent a frame is repaired though its acker has not said to. */
  private static final long MOST_DOUBT_NANOS = TimeUnit.SECONDS.toNanos(2);

  interface Wire {
    /** Sends a frame once, and returns what that put on the link. */
    int send(Frame frame, int acker, long turn);
  }

  private final Supplier<Frame> newFrames;
  private final Wire wire;
  private final CongestionWindow window;
  private final AckTimeout timeout = new AckTimeout();
  private final Ackers ackers = new Ackers();

  /** No larger than a few windows, since repairs go before new frames. */
  private final Queue<Frame> repairs = new ArrayDeque<>();

  private long lastTickNanos;
  private boolean hasDelivered;

  /**
   * @param newFrames gives null when it has none for now
   */
  Sender(int frameBytes, Supplier<Frame> newFrames, Wire wire, long nowNanos) {
    this.newFrames = newFrames;
    this.wire = wire;
    window = new CongestionWindow(frameBytes, nowNanos);
    lastTickNanos = nowNanos;
  }

  /** Sends or gives up one frame. Returns false if there is none, or no room for it. */
  boolean sendNext(long nowNanos) {
    if (!window.hasRoom()) {
      return false;
    }
    Frame frame = repairs.isEmpty() ? newFrames.get() : repairs.remove();
    if (frame == null) {
      return false;
    }
    Acker acker =
        frame.progress().isAbandoned() || frame.attempts() == MAX_ATTEMPTS
            ? null
            : ackers.choose(frame.receivers(), nowNanos);
    if (acker == null) {
      frame.progress().release();
      return true;
    }
    long turn = acker.takeTurn(frame.payload().length, nowNanos);
    int wireBytes = transmit(frame, acker, turn);
    acker.flights.add(new Flight(frame.afterAttempt(), turn, wireBytes, nowNanos));
    window.onSent(wireBytes, nowNanos);
    return true;
  }

  /** Frames up to the ack's turn that it does not confirm are lost: the link seldom reorders. */
  void onAck(Ack ack, int ackWireBytes, long nowNanos) {
    Acker acker = ackers.find(ack.acker());
    if (acker == null) {
      return;
    }
    acker.onHeard(nowNanos);
    forgiveLateAcks(acker, ack, nowNanos);
    settleDoubts(acker, ack, ackWireBytes);
    while (!acker.flights.isEmpty() && acker.flights.element().turn() <= ack.turn()) {
      Flight flight = acker.flights.remove();
      if (flight.turn() == ack.turn()) {
        flight.frame().progress().meter.add(ackWireBytes);
        onAnswer(flight, ack, nowNanos);
      }
      if (ack.confirms(flight.turn())) {
        window.onAcked(flight.wireBytes(), flight.sentNanos(), nowNanos);
        delivered(flight);
      } else {
        window.onLost(flight.wireBytes(), flight.sentNanos(), nowNanos);
        repairs.add(flight.frame());
      }
    }
  }

  /**
   * Call often while {@link #isWaiting}. It times frames out as of the tick before, so that after a
   * pause of this process the acks that are waiting in the socket are read first.
   */
  void onTick(long nowNanos) {
    long sentBeforeNanos = lastTickNanos - timeout.nanos();
    lastTickNanos = nowNanos;
    for (Acker acker : ackers.all()) {
      boolean hadDoubts = !acker.inDoubt.isEmpty();
      while (!acker.flights.isEmpty()
          && acker.flights.element().sentNanos() - sentBeforeNanos < 0) {
        Flight flight = acker.flights.remove();
        if (acker.onTimeout(flight, nowNanos)) {
          window.onLost(flight.wireBytes(), flight.sentNanos(), nowNanos);
        } else {
          window.release(flight.wireBytes(), nowNanos);
        }
        if (acker.mayBeLate()) {
          acker.inDoubt.add(flight);
        } else {
          repairs.add(flight.frame());
        }
      }
      if (!acker.inDoubt.isEmpty() && (!hadDoubts || acker.lastProbeNanos - sentBeforeNanos < 0)) {
        probe(acker, nowNanos);
      }
      while (!acker.inDoubt.isEmpty()
          && acker.inDoubt.element().sentNanos() + MOST_DOUBT_NANOS - lastTickNanos < 0) {
        repairs.add(acker.inDoubt.remove().frame());
      }
    }
  }

  /**
   * Asks with an empty frame which of those in doubt were lost, much as a tail loss probe does (RFC
   * 8985). Repeating them all instead cost 10% more frames on a host that was short of processors.
   */
  private void probe(Acker acker, long nowNanos) {
    Progress progress = acker.inDoubt.getLast().frame().progress();
    Frame empty = new Frame(progress, List.of(acker.node), new byte[0], 0);
    acker.lastProbeNanos = nowNanos;
    transmit(empty, acker, acker.takeTurn(0, nowNanos));
  }

  /** Whether any frame was confirmed. An answer to a {@link #probe} alone does not show that. */
  boolean hasDelivered() {
    return hasDelivered;
  }

  private void delivered(Flight flight) {
    hasDelivered = true;
    flight.frame().progress().release();
  }

  private int transmit(Frame frame, Acker acker, long turn) {
    int wireBytes = wire.send(frame, acker.node, turn);
    frame.progress().meter.add(wireBytes);
    frame.progress().meter.countAsFrameHeader(wireBytes - frame.payload().length);
    return wireBytes;
  }

  private void settleDoubts(Acker acker, Ack ack, int ackWireBytes) {
    int unmeteredBytes = ackWireBytes;
    while (!acker.inDoubt.isEmpty() && acker.inDoubt.element().turn() <= ack.turn()) {
      Flight flight = acker.inDoubt.remove();
      flight.frame().progress().meter.add(unmeteredBytes);
      unmeteredBytes = 0;
      if (ack.confirms(flight.turn())) {
        delivered(flight);
      } else {
        repairs.add(flight.frame());
      }
    }
  }

  /** Whether any frame waits for its ack. */
  boolean isWaiting() {
    return !window.isEmpty() || ackers.all().stream().anyMatch(acker -> !acker.inDoubt.isEmpty());
  }

  /** A frame that timed out may have arrived after all, while its acker waited for a processor. */
  private void forgiveLateAcks(Acker acker, Ack ack, long nowNanos) {
    while (!acker.overdue.isEmpty() && acker.overdue.element().turn() <= ack.turn()) {
      Flight flight = acker.overdue.remove();
      if (ack.confirms(flight.turn())) {
        window.onFalseLoss(flight.sentNanos());
      }
      // Had a later frame prompted this ack, the first would have been lost and not late.
      if (flight.turn() == ack.turn()) {
        timeout.onTooShort();
      }
    }
  }

  private void onAnswer(Flight flight, Ack ack, long nowNanos) {
    long roundTripNanos = Math.max(0, nowNanos - flight.sentNanos() - ack.heldMicros() * 1000L);
    timeout.onRoundTrip(roundTripNanos);
    window.onRoundTrip(roundTripNanos);
    if (ack.busy()) {
      window.cut(flight.sentNanos(), nowNanos);
    }
  }
}
