package carpool.link.udp;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** What a sender knows of one receiver: the frames it owes an ack for, and whether it answers. */
final class Acker {
  /** One attempt to send a frame. */
  record Flight(Frame frame, long turn, int wireBytes, long sentNanos) {}

  private static final int RUN_BYTES = 128 << 10;
  private static final int STRIKES_WHEN_GONE = 6;
  private static final long REST_PER_STRIKE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  final int node;
  final AckRequests.Asked asked;

  /** Oldest first. */
  final Deque<Flight> flights = new ArrayDeque<>();

  /**
   * Those that timed out and were blamed on the link, until an ack settles whether they were lost.
   */
  final Deque<Flight> overdue = new ArrayDeque<>();

  /** Those that timed out and are not yet repaired, in case their ack is only late. */
  final Deque<Flight> inDoubt = new ArrayDeque<>();

  long lastProbeNanos;

  /** The frame whose timeout prompted the last probe, which a repeated test is charged to. */
  Frame probedFor;

  /** The last probe, whose answer times a round trip too. */
  Flight probeOrNull;

  private long nextTurn;
  private long lastChosenNanos;
  private long lastHeardNanos;
  private long lastStrikeNanos;
  private int runBytes;
  private int strikes;

  Acker(int node, long nowNanos) {
    this.node = node;
    asked = new AckRequests.Asked(nowNanos);
    lastChosenNanos = lastHeardNanos = lastStrikeNanos = lastProbeNanos = nowNanos - 1;
  }

  long takeTurn(int payloadBytes, long nowNanos) {
    runBytes = runBytes + payloadBytes < RUN_BYTES ? runBytes + payloadBytes : 0;
    lastChosenNanos = nowNanos;
    return nextTurn++;
  }

  void onHeard(long nowNanos) {
    lastHeardNanos = nowNanos;
    strikes = 0;
  }

  /**
   * Notes that an ack never came. A whole window that times out together is one strike.
   *
   * @return whether that may be the link's fault, and not just more of this acker's silence
   */
  boolean onTimeout(Flight flight, long nowNanos) {
    boolean wasAnswering = strikes == 0;
    if (wasAnswering) {
      overdue.add(flight);
    }
    if (flight.sentNanos - lastHeardNanos >= 0 && flight.sentNanos - lastStrikeNanos >= 0) {
      strikes = Math.min(STRIKES_WHEN_GONE, strikes + 1);
      lastStrikeNanos = nowNanos;
    }
    return wasAnswering;
  }

  /** The frame or the probe that had this turn, or null if it is no longer in flight. */
  Flight inFlightWith(long turn) {
    if (probeOrNull != null && probeOrNull.turn == turn) {
      return probeOrNull;
    }
    for (Flight flight : flights) {
      if (flight.turn >= turn) {
        return flight.turn == turn ? flight : null;
      }
    }
    return null;
  }

  boolean isAwaited() {
    return !flights.isEmpty() || !inDoubt.isEmpty();
  }

  /** One silence is more often a wait for a processor than a loss. */
  boolean mayBeLate() {
    return strikes <= 1;
  }

  boolean isAnswering() {
    return strikes == 0;
  }

  /** One that fell silent is tried again after a rest, with one frame at a time. */
  boolean isDueForTrial(long nowNanos) {
    return flights.isEmpty() && hasRested(nowNanos);
  }

  /** Not during a trial: if it has returned, the frames behind the trial must not be given up. */
  boolean isGone(long nowNanos) {
    return strikes == STRIKES_WHEN_GONE && !hasRested(nowNanos);
  }

  /** Whoever is furthest into a run finishes it. A new run goes to whoever has waited longest. */
  boolean goesBefore(Acker other) {
    if (runBytes != other.runBytes) {
      return runBytes > other.runBytes;
    }
    return lastChosenNanos - other.lastChosenNanos < 0;
  }

  private boolean hasRested(long nowNanos) {
    return nowNanos - lastStrikeNanos >= strikes * REST_PER_STRIKE_NANOS;
  }
}
