package carpool.link.udp;

import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * An acker's record of one sender's frames, and when to tell it. A pure state machine.
 *
 * <p>The sender takes a gap in an ack for a loss. But frames for different multicast addresses
 * arrive on different sockets, which are read in any order. So the frames behind a gap are held
 * back until the gap closes, or until a whole tick has passed, in which every socket was read. The
 * network may reorder frames too, so each frame that comes too late lengthens that wait (RFC 8985).
 */
final class AckLog {
  /** How long an ack that was not asked for waits for more frames. */
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Less than half of an ack's history, so that every frame is in two acks. */
  private static final int BATCH_FRAMES = 24;

  private static final int BATCH_BYTES = 64 << 10;
  private static final int TICKS_TO_CLOSE_A_GAP = 2;

  private static final double MIN_GAP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final double MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

  private record Arrival(long turn, int bytes, boolean wantsAck, long nanos, long tick) {}

  /** Frames that no ack may mention yet, by their turns. */
  private final TreeMap<Long, Arrival> heldBack = new TreeMap<>();

  private long ticks;
  private double gapNanos = MIN_GAP_NANOS;
  private boolean isAskedFor;
  private long highestTurn = -1;
  private long heard;
  private long highestAtNanos;
  private boolean busy;
  private boolean fillingUp;
  private int untoldFrames;
  private int untoldBytes;
  private long untoldSinceNanos;

  void record(long turn, int bytes, boolean wantsAck, boolean fillingUpNow, long nowNanos) {
    fillingUp = fillingUpNow;
    if (turn < highestTurn) {
      gapNanos = Math.min(MAX_GAP_NANOS, 4 * gapNanos);
    }
    Arrival arrival = new Arrival(turn, bytes, wantsAck, nowNanos, ticks);
    heldBack.putIfAbsent(turn, arrival);
  }

  /** Has the next ack say that this node is {@link Ack#busy}. */
  void noteBusy() {
    busy = true;
  }

  /** How soon {@link #onTick} should be called. */
  long tickNanos() {
    return heldBack.isEmpty()
        ? Endpoint.MAX_TICK_NANOS
        : (long) gapWaitNanos() / TICKS_TO_CLOSE_A_GAP;
  }

  void onTick() {
    ticks++;
  }

  boolean hasNews() {
    return untoldFrames > 0 || !heldBack.isEmpty();
  }

  /** The next ack to send, or null. Call it until null, after a frame or a tick. */
  Ack pollDue(long session, int self, Ack.Pace pace, long nowNanos) {
    while (!isBatchFull()
        && !heldBack.isEmpty()
        && mayTell(heldBack.firstEntry().getValue(), nowNanos)) {
      add(heldBack.pollFirstEntry().getValue());
    }
    boolean isDue =
        isAskedFor
            || isBatchFull()
            || untoldFrames > 0 && nowNanos - untoldSinceNanos >= MAX_DELAY_NANOS;
    return isDue ? tell(session, self, pace, nowNanos) : null;
  }

  private boolean isBatchFull() {
    return untoldFrames >= BATCH_FRAMES || untoldBytes >= BATCH_BYTES;
  }

  private boolean mayTell(Arrival arrival, long nowNanos) {
    return arrival.turn - 1 <= highestTurn
        || ticks - arrival.tick >= TICKS_TO_CLOSE_A_GAP
            && nowNanos - arrival.nanos >= gapWaitNanos();
  }

  /** A busy node may need several ticks to read all that waits in a socket. */
  private double gapWaitNanos() {
    return busy ? MAX_GAP_NANOS : gapNanos;
  }

  private void add(Arrival arrival) {
    long turn = arrival.turn;
    isAskedFor |= arrival.wantsAck;
    if (turn - 1 > highestTurn) {
      gapNanos -= (gapNanos - MIN_GAP_NANOS) / 16;
    }
    if (turn > highestTurn) {
      heard = turn - Ack.HISTORY > highestTurn ? 0 : heard << (turn - highestTurn);
      highestTurn = turn;
      highestAtNanos = arrival.nanos;
    }
    if (highestTurn - turn < Ack.HISTORY) {
      heard |= 1L << (highestTurn - turn);
    }
    if (untoldFrames++ == 0) {
      untoldSinceNanos = arrival.nanos;
    }
    untoldBytes += arrival.bytes;
  }

  private Ack tell(long session, int self, Ack.Pace pace, long nowNanos) {
    isAskedFor = false;
    untoldFrames = 0;
    untoldBytes = 0;
    long turnsThatExist = Long.MAX_VALUE >>> Math.max(0, Ack.HISTORY - 1 - highestTurn);
    int heldMicros = (int) Math.min(Integer.MAX_VALUE, (nowNanos - highestAtNanos) / 1000);
    boolean wasBusy = busy;
    busy &= !heldBack.isEmpty();
    return new Ack(
        session, self, highestTurn, ~heard & turnsThatExist, heldMicros, wasBusy, fillingUp, pace);
  }
}
