package carpool.link.udp;

import carpool.link.udp.Acker.Flight;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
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
  private static final long MAX_DOUBT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final byte[] EMPTY = {};

  interface Wire {
    /** Sends a frame once, and returns what that put on the link. */
    int send(Frame frame, int acker, long turn, boolean wantsAck);

    /** Sends the acker an empty frame at the multicast address of these receivers. */
    int sendMulticastTest(List<Integer> receivers, int acker, long turn, boolean wantsAck);
  }

  private final Supplier<Frame> newFrames;
  private final Wire wire;
  private final CongestionWindow window;
  private final AckTimeout timeout = new AckTimeout();
  private final AckRequests requests;
  private final Ackers ackers = new Ackers();

  private final MulticastReach reach;
  private final Backpressure backpressure;

  /** The few ackers that owe an answer, so that a tick need not visit every node of the pod. */
  private final Set<Acker> awaited = new LinkedHashSet<>();

  /** Lost frames, and unicast copies. No more than a few windows, since they go first. */
  private final Queue<Frame> repairs = new ArrayDeque<>();

  /** A new frame that was taken early, to see which acker it will have. */
  private Frame upcomingOrNull;

  private volatile boolean useMulticast = true;
  private long lastTickNanos;
  private boolean hasDelivered;

  /**
   * @param newFrames gives null when it has none for now
   */
  Sender(int frameBytes, Supplier<Frame> newFrames, Wire wire, long nowNanos) {
    this.newFrames = newFrames;
    this.wire = wire;
    window = new CongestionWindow(frameBytes, ackers::count, nowNanos);
    requests = new AckRequests(window);
    reach = new MulticastReach(nowNanos);
    backpressure = new Backpressure(nowNanos);
    lastTickNanos = nowNanos;
  }

  /** False sends every frame by unicast from now on, also those that are queued. Thread-safe. */
  void useMulticast(boolean use) {
    useMulticast = use;
  }

  /** Whether some receivers get their frames by unicast because multicasts stopped arriving. */
  boolean suspectsMulticast(long nowNanos) {
    return reach.isSuspected(nowNanos);
  }

  /** Sends or gives up one frame. Returns false if there is none, or no room for it. */
  boolean sendNext(long nowNanos) {
    if (!window.hasRoom(nowNanos) || backpressure.pauseLeftNanos(nowNanos) > 0) {
      return false;
    }
    Frame frame = peek();
    if (frame == null) {
      window.onNothingToSend(nowNanos);
      return false;
    }
    if (repairs.poll() == null) {
      upcomingOrNull = null;
    }
    if (frame.isMulticast() && !frame.progress().isAbandoned() && !reachesAll(frame, nowNanos)) {
      splitIntoCopies(frame, nowNanos);
      return true;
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
    window.beforeSending(nowNanos);
    Frame next = peek();
    Acker nextAcker = next == null ? null : ackers.choose(next.receivers(), nowNanos);
    boolean wantsAck = requests.onFrame(acker, turn, frame.payload().length, nextAcker, nowNanos);
    int wireBytes = transmit(frame, acker, turn, wantsAck);
    acker.flights.add(new Flight(frame.afterAttempt(), turn, wireBytes, nowNanos));
    awaited.add(acker);
    window.onSent(wireBytes, nowNanos);
    return true;
  }

  private Frame peek() {
    if (repairs.isEmpty() && upcomingOrNull == null) {
      upcomingOrNull = newFrames.get();
    }
    return repairs.isEmpty() ? upcomingOrNull : repairs.element();
  }

  /** How soon {@link #onTick} should be called. */
  long tickNanos() {
    long nanos = Endpoint.MAX_TICK_NANOS;
    for (Acker acker : awaited) {
      nanos = Math.min(nanos, requests.tickNanos(acker));
    }
    return nanos;
  }

  /** How long until a pause between bursts, or for the receivers, ends; 0 if there is none. */
  long pauseLeftNanos(long nowNanos) {
    return Math.max(window.pauseLeftNanos(nowNanos), backpressure.pauseLeftNanos(nowNanos));
  }

  /** What this node's acks should say. */
  Ack.Pace pace(long nowNanos) {
    return window.pace(nowNanos);
  }

  private boolean reachesAll(Frame frame, long nowNanos) {
    return useMulticast
        && (!reach.isSuspected(nowNanos)
            || frame.receivers().stream().allMatch(node -> reach.reaches(node, nowNanos)));
  }

  /** Queues a unicast copy for each receiver that multicast misses, and one frame for the rest. */
  private void splitIntoCopies(Frame frame, long nowNanos) {
    List<Integer> reached = new ArrayList<>();
    List<Integer> missed = new ArrayList<>();
    for (int node : frame.receivers()) {
      (useMulticast && reach.reaches(node, nowNanos) ? reached : missed).add(node);
    }
    Frame.Kind kind = Frame.Kind.UNICAST;
    if (!reached.isEmpty()) {
      repairs.add(frame.copyFor(reached, Frame.Kind.MULTICAST));
      kind = Frame.Kind.EXTRA_COPY;
    }
    for (int node : missed) {
      if (useMulticast && reach.isRetestDue(node, nowNanos)) {
        sendMulticastTest(frame, ackers.get(node, nowNanos), nowNanos);
      }
      repairs.add(frame.copyFor(List.of(node), kind));
      kind = Frame.Kind.EXTRA_COPY;
    }
    frame.progress().release();
  }

  /** Frames up to the ack's turn that it does not confirm are lost: see {@link AckLog}. */
  void onAck(Ack ack, int ackWireBytes, long nowNanos) {
    Acker acker = ackers.find(ack.acker());
    if (acker == null) {
      return;
    }
    acker.onHeard(nowNanos);
    forgiveLateAcks(acker, ack, nowNanos);
    settleDoubts(acker, ack, ackWireBytes);
    if (reach.onAck(ack, nowNanos) && acker.probedFor != null) {
      probe(acker, acker.probedFor, nowNanos);
    }
    requests.onAck(acker, ack);
    Flight answered = acker.inFlightWith(ack.turn());
    if (answered != null) {
      answered.frame().charge(ackWireBytes);
      onAnswer(answered.sentNanos(), ack, nowNanos);
    }
    if (answered == acker.probeOrNull) {
      acker.probeOrNull = null;
    }
    while (!acker.flights.isEmpty() && acker.flights.element().turn() <= ack.turn()) {
      Flight flight = acker.flights.remove();
      if (ack.confirms(flight.turn())) {
        window.onAcked(flight.wireBytes(), flight.sentNanos(), nowNanos);
        delivered(acker, flight);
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
    long readNanos = lastTickNanos;
    lastTickNanos = nowNanos;
    for (Acker acker : awaited) {
      if (requests.isProbeDue(acker, readNanos)) {
        probeTail(acker, nowNanos);
      }
      boolean hadDoubts = !acker.inDoubt.isEmpty();
      while (!acker.flights.isEmpty()
          && acker.flights.element().sentNanos() - sentBeforeNanos < 0) {
        Flight flight = acker.flights.remove();
        if (acker.onTimeout(flight, nowNanos)) {
          window.onTimeout(flight.wireBytes(), flight.sentNanos(), nowNanos);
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
        probe(acker, acker.inDoubt.getLast().frame(), nowNanos);
      }
      while (!acker.inDoubt.isEmpty()
          && acker.inDoubt.element().sentNanos() + MAX_DOUBT_NANOS - lastTickNanos < 0) {
        repairs.add(acker.inDoubt.remove().frame());
      }
    }
    awaited.removeIf(acker -> !acker.isAwaited());
  }

  /** The probe goes the way that its frame went, so that it cannot overtake that frame. */
  private void probeTail(Acker acker, long nowNanos) {
    Frame frame = acker.flights.getLast().frame().emptied();
    long turn = acker.takeTurn(0, nowNanos);
    if (frame.isMulticast()) {
      frame.charge(wire.sendMulticastTest(frame.receivers(), acker.node, turn, true));
    } else {
      transmit(frame, acker, turn, true);
    }
    acker.probeOrNull = new Flight(frame, turn, 0, nowNanos);
    requests.onProbe(acker, nowNanos);
  }

  /**
   * Asks with an empty frame which of those in doubt were lost, much as a tail loss probe does (RFC
   * 8985). Repeating them all instead cost 10% more frames on a host that was short of processors.
   * The probe goes by unicast, so that it is also the second half of a test of multicast.
   */
  private void probe(Acker acker, Frame unconfirmed, long nowNanos) {
    Frame.Kind kind = unconfirmed.isMulticast() ? Frame.Kind.UNICAST : unconfirmed.kind();
    Progress progress = unconfirmed.progress();
    acker.probedFor = unconfirmed.emptied();
    acker.lastProbeNanos = nowNanos;
    if (unconfirmed.isMulticast()) {
      sendMulticastTest(unconfirmed, acker, nowNanos);
    }
    Frame empty = new Frame(progress, List.of(acker.node), EMPTY, 0, kind);
    long turn = acker.takeTurn(0, nowNanos);
    transmit(empty, acker, turn, false);
    acker.probeOrNull = new Flight(empty, turn, 0, nowNanos);
  }

  private void sendMulticastTest(Frame frame, Acker acker, long nowNanos) {
    long turn = acker.takeTurn(0, nowNanos);
    frame.charge(wire.sendMulticastTest(frame.receivers(), acker.node, turn, false));
    reach.onTestSent(acker.node, turn, nowNanos);
  }

  /**
   * Whether any frame was confirmed that went as {@link #useMulticast} asked. Neither an answer to
   * a {@link #probe} nor a frame that fell back to unicast shows that.
   */
  boolean hasDelivered() {
    return hasDelivered;
  }

  private void delivered(Acker acker, Flight flight) {
    hasDelivered |= flight.frame().isMulticast() == useMulticast;
    if (flight.frame().isMulticast()) {
      reach.onMulticastConfirmed(acker.node, flight.sentNanos());
    }
    flight.frame().progress().release();
  }

  private int transmit(Frame frame, Acker acker, long turn, boolean wantsAck) {
    int wireBytes = wire.send(frame, acker.node, turn, wantsAck);
    frame.charge(wireBytes);
    frame.progress().meter.countAsFrameHeader(wireBytes - frame.payload().length);
    return wireBytes;
  }

  private void settleDoubts(Acker acker, Ack ack, int ackWireBytes) {
    int unmeteredBytes = ackWireBytes;
    while (!acker.inDoubt.isEmpty() && acker.inDoubt.element().turn() <= ack.turn()) {
      Flight flight = acker.inDoubt.remove();
      flight.frame().charge(unmeteredBytes);
      unmeteredBytes = 0;
      if (ack.confirms(flight.turn())) {
        delivered(acker, flight);
      } else {
        repairs.add(flight.frame());
      }
    }
  }

  /** Whether any frame waits for its ack, or did at the last tick. */
  boolean isWaiting() {
    return !awaited.isEmpty();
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

  private void onAnswer(long sentNanos, Ack ack, long nowNanos) {
    long roundTripNanos = Math.max(0, nowNanos - sentNanos - ack.heldMicros() * 1000L);
    timeout.onRoundTrip(roundTripNanos);
    window.onRoundTrip(roundTripNanos);
    window.onAnswer(ack.pace(), nowNanos);
    if (backpressure.onAck(ack, nowNanos) || ack.busy()) {
      window.cut(sentNanos, nowNanos);
    }
  }
}
