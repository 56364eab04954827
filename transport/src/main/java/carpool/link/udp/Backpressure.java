package carpool.link.udp;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Stops a sender for a while when its receivers' inboxes are filling up, as they do where the disks
 * are slower than the link. Even the smallest window would overflow them. A receiver that alone is
 * far behind the others is not waited for: it misses frames and pulls them. A pure state machine.
 */
final class Backpressure {
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A receiver that has said nothing for this long may no longer be one. */
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Of this many receivers, one may be left behind. */
  private static final int STRAGGLER_ONE_IN = 10;

  private record Word(boolean fillingUp, long nanos) {}

  private final Map<Integer, Word> latestByNode = new HashMap<>();
  private long pausedUntilNanos;

  Backpressure(long nowNanos) {
    pausedUntilNanos = nowNanos;
  }

  /** Returns whether the sender must wait for this receiver. */
  boolean onAck(Ack ack, long nowNanos) {
    latestByNode.put(ack.acker(), new Word(ack.fillingUp(), nowNanos));
    if (!ack.fillingUp()) {
      return false;
    }
    latestByNode.values().removeIf(word -> nowNanos - word.nanos > MEMORY_NANOS);
    int receivers = latestByNode.size();
    long behind = latestByNode.values().stream().filter(Word::fillingUp).count();
    boolean mustWait = behind == receivers || behind > Math.max(1, receivers / STRAGGLER_ONE_IN);
    if (mustWait) {
      pausedUntilNanos = nowNanos + PAUSE_NANOS;
    }
    return mustWait;
  }

  long pauseLeftNanos(long nowNanos) {
    return Math.max(0, pausedUntilNanos - nowNanos);
  }
}
