package carpool.link.udp;

import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * An acker's record of one sender's frames, and when to tell it. A pure state machine.
 *
 * <p>The sender takes a gap in an ack for a loss. But frames for different multicast addresses
 * arrive on different sockets, which are read in any order. So the frames behind a gap are held
 * back until the gap closes, or until a whole tick has passed, in which every socket was read.
 */
final class AckLog {
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Less than half of an ack's history, so that every frame is in two acks. */
  private static final int BATCH_FRAMES = 24;

  private static final int BATCH_BYTES = 64 << 10;
  private static final int TICKS_TO_CLOSE_A_GAP = 2;

  private record Arrival(long turn, int bytes, long nanos, long tick) {}

  /** Frames that no ack may mention yet, by their turns. */
  private final TreeMap<Long, Arrival> heldBack = new TreeMap<>();

  private long ticks;
  private long highestTurn = -1;
  private long heard;
  private long highestAtNanos;
  private boolean busy;
  private boolean fillingUp;
  private int untoldFrames;
  private int untoldBytes;
  private long untoldSinceNanos;

  void record(long turn, int bytes, boolean busyNow, boolean fillingUpNow, long nowNanos) {
    fillingUp = fillingUpNow;
    busy = busyNow || busy && hasNews();
    heldBack.putIfAbsent(turn, new Arrival(turn, bytes, nowNanos, ticks));
  }

  void onTick() {
    ticks++;
  }

  boolean hasNews() {
    return untoldFrames > 0 || !heldBack.isEmpty();
  }

  /** The next ack to send, or null. Call it until null, after a frame or a tick. */
  Ack pollDue(long session, int self, int pauseMillis, long nowNanos) {
    while (!isBatchFull() && !heldBack.isEmpty() && mayTell(heldBack.firstEntry().getValue())) {
      add(heldBack.pollFirstEntry().getValue());
    }
    boolean isDue =
        isBatchFull() || untoldFrames > 0 && nowNanos - untoldSinceNanos >= MAX_DELAY_NANOS;
    return isDue ? tell(session, self, pauseMillis, nowNanos) : null;
  }

  private boolean isBatchFull() {
    return untoldFrames >= BATCH_FRAMES || untoldBytes >= BATCH_BYTES;
  }

  private boolean mayTell(Arrival arrival) {
    return arrival.turn - 1 <= highestTurn || ticks - arrival.tick >= TICKS_TO_CLOSE_A_GAP;
  }

  private void add(Arrival arrival) {
    long turn = arrival.turn;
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

  private Ack tell(long session, int self, int pauseMillis, long nowNanos) {
    untoldFrames = 0;
    untoldBytes = 0;
    long turnsThatExist = Long.MAX_VALUE >>> Math.max(0, Ack.HISTORY - 1 - highestTurn);
    int heldMicros = (int) Math.min(Integer.MAX_VALUE, (nowNanos - highestAtNanos) / 1000);
    return new Ack(
        session,
        self,
        highestTurn,
        ~heard & turnsThatExist,
        heldMicros,
        busy,
        fillingUp,
        pauseMillis);
  }
}
