package carpool.link.udp;

import carpool.link.WireReader;
import carpool.link.WireWriter;

/**
 * What an acker has heard of one sender. It repeats what earlier acks said, so losing one is
 * harmless.
 *
 * @param session the sender's, so that an ack cannot be replayed to another
 * @param turn the highest {@link Header#turn} heard
 * @param missed bit i is set if turn - i was not heard
 * @param heldMicros how long the acker waited after hearing that turn
 * @param busy whether frames arrive faster than the acker can handle them
 * @param fillingUp whether the acker will soon have to drop frames: see {@link Backpressure}
 */
record Ack(
    long session,
    int acker,
    long turn,
    long missed,
    int heldMicros,
    boolean busy,
    boolean fillingUp,
    Pace pace) {
  /**
   * What the acker has learnt as a sender. Each of hundreds of senders sees too little of the link
   * to judge it alone.
   *
   * @param pauseMicros its {@link BurstPause}, or {@link #NOT_SENDING}
   * @param fullQueueMicros as {@link QueueDelay#fullMicros}
   */
  record Pace(int pauseMicros, int fullQueueMicros) {}

  static final int NOT_SENDING = -1;

  /** How many turns {@link #missed} covers: the bits of a varint. */
  static final int HISTORY = 63;

  static Ack read(byte[] bytes) {
    WireReader in = new WireReader(bytes);
    Ack ack =
        new Ack(
            in.int64(),
            in.varint32(),
            in.varint(),
            in.varint(),
            in.varint32(),
            in.bool(),
            in.bool(),
            new Pace(in.varint32() - 1, in.varint32()));
    in.end();
    return ack;
  }

  byte[] toBytes() {
    return new WireWriter()
        .int64(session)
        .varint(acker)
        .varint(turn)
        .varint(missed)
        .varint(heldMicros)
        .bool(busy)
        .bool(fillingUp)
        .varint(pace.pauseMicros + 1L)
        .varint(pace.fullQueueMicros)
        .toBytes();
  }

  boolean confirms(long earlierTurn) {
    long age = turn - earlierTurn;
    return age >= 0 && age < HISTORY && (missed >>> age & 1) == 0;
  }
}
