package carpool.link.udp;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which receivers a sender's multicasts still reach. A pure state machine.
 *
 * <p>Lost frames alone do not tell, because a full queue loses them too. So a test is an empty
 * datagram by multicast, followed by a datagram by unicast. It fails if the receiver confirms only
 * the second. After three failures in a row a receiver counts as deaf. One alone may only have a
 * full socket. With a second, multicast is suspected for all of them, since finding out for each of
 * 600 would take too long. Each then gets its frames by unicast until it confirms a multicast
 * again. A wrong suspicion therefore costs only a round trip's frames for each receiver.
 */
final class MulticastReach {
  private static final int FAILURES_TO_SUSPECT = 3;
  private static final long RETEST_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A suspicion ends once no test has failed for this long. */
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long NO_TEST = -1;

  private static final class Receiver {
    long testTurn = NO_TEST;
    long testSentNanos;
    int failuresInARow;
    boolean isDeaf;

    /** When the last multicast that it confirmed was sent. */
    long reachedNanos;

    Receiver(long longAgoNanos) {
      testSentNanos = reachedNanos = longAgoNanos;
    }
  }

  private final Map<Integer, Receiver> receivers = new HashMap<>();
  private final long longAgoNanos;
  private boolean areAllSuspected;
  private long suspectedSinceNanos;
  private long suspectedUntilNanos;

  MulticastReach(long nowNanos) {
    longAgoNanos = nowNanos - RETEST_NANOS;
    suspectedSinceNanos = suspectedUntilNanos = nowNanos;
  }

  boolean reaches(int node, long nowNanos) {
    Receiver receiver = receiver(node);
    boolean isUnproven = areAllSuspected && receiver.reachedNanos - suspectedSinceNanos < 0;
    return !isSuspected(nowNanos) || !receiver.isDeaf && !isUnproven;
  }

  boolean isSuspected(long nowNanos) {
    return nowNanos - suspectedUntilNanos < 0;
  }

  boolean isRetestDue(int node, long nowNanos) {
    return nowNanos - receiver(node).testSentNanos >= RETEST_NANOS;
  }

  /** Notes the turn of a test's multicast. The node's next turn must go by unicast. */
  void onTestSent(int node, long turn, long nowNanos) {
    receiver(node).testTurn = turn;
    receiver(node).testSentNanos = nowNanos;
  }

  void onMulticastConfirmed(int node, long sentNanos) {
    receiver(node).reachedNanos = sentNanos;
    receiver(node).failuresInARow = 0;
    receiver(node).isDeaf = false;
  }

  /** Judges the acker's test, if the ack covers it. Returns whether to test it again at once. */
  boolean onAck(Ack ack, long nowNanos) {
    Receiver receiver = receiver(ack.acker());
    long turn = receiver.testTurn;
    if (turn == NO_TEST || ack.turn() < turn) {
      return false;
    }
    receiver.testTurn = NO_TEST;
    if (ack.confirms(turn)) {
      onMulticastConfirmed(ack.acker(), receiver.testSentNanos);
      return false;
    }
    // A busy node's socket for multicasts may have overflowed, while its own had room.
    if (ack.busy() || !ack.confirms(turn + 1) || ack.turn() - turn >= Ack.HISTORY) {
      return false;
    }
    if (reaches(ack.acker(), nowNanos)) {
      if (++receiver.failuresInARow < FAILURES_TO_SUSPECT) {
        return true;
      }
      areAllSuspected = isSuspected(nowNanos);
      suspectedSinceNanos = nowNanos;
      receiver.isDeaf = true;
    }
    receiver.failuresInARow = 0;
    suspectedUntilNanos = nowNanos + SUSPICION_NANOS;
    return false;
  }

  private Receiver receiver(int node) {
    return receivers.computeIfAbsent(node, unused -> new Receiver(longAgoNanos));
  }
}
