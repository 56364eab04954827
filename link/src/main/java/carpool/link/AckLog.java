package carpool.link;

import java.util.concurrent.TimeUnit;

/** An acker's record of one sender's frames, and when to tell it. A pure state machine. */
final class AckLog {
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Less than half of an ack's history, so that every frame is in two acks. */
  private static final int BATCH_FRAMES = 24;

  private static final int BATCH_BYTES = 64 << 10;

  private long highestTurn = -1;
  private long heard;
  private long highestAtNanos;
  private boolean busy;
  private int untoldFrames;
  private int untoldBytes;
  private long untoldSinceNanos;

  void record(long turn, int bytes, boolean busyNow, long nowNanos) {
    busy = busyNow || busy && hasNews();
    if (turn > highestTurn) {
      heard = turn - Ack.HISTORY > highestTurn ? 0 : heard << (turn - highestTurn);
      highestTurn = turn;
      highestAtNanos = nowNanos;
    }
    if (highestTurn - turn < Ack.HISTORY) {
      heard |= 1L << (highestTurn - turn);
    }
    if (untoldFrames++ == 0) {
      untoldSinceNanos = nowNanos;
    }
    untoldBytes += bytes;
  }

  boolean hasNews() {
    return untoldFrames > 0;
  }

  boolean isDue(long nowNanos) {
    return untoldFrames >= BATCH_FRAMES
        || untoldBytes >= BATCH_BYTES
        || hasNews() && nowNanos - untoldSinceNanos >= MAX_DELAY_NANOS;
  }

  Ack tell(long session, int self, long nowNanos) {
    untoldFrames = 0;
    untoldBytes = 0;
    long turnsThatExist = Long.MAX_VALUE >>> Math.max(0, Ack.HISTORY - 1 - highestTurn);
    int heldMicros = (int) Math.min(Integer.MAX_VALUE, (nowNanos - highestAtNanos) / 1000);
    return new Ack(session, self, highestTurn, ~heard & turnsThatExist, heldMicros, busy);
  }
}
