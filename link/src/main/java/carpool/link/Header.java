package carpool.link;

import java.util.ArrayList;
import java.util.List;

/**
 * The part of a datagram that is authenticated but not encrypted. The receivers come first, at
 * fixed offsets, so that {@link SocketFilter} can read them. An {@link Ack} names no receivers.
 *
 * @param session chosen at random each time a sender starts
 * @param sequence never repeats within a session, not even for a repair: it is the nonce
 * @param acker the one receiver that should acknowledge this frame
 * @param turn how many frames this session gave that acker before this one
 */
record Header(List<Integer> receivers, long session, long sequence, int acker, long turn) {
  static final int MAX_RECEIVERS = 0xFF;
  static final int MAX_NODE = 0xFFFF;

  /** A full frame with more receivers than this is split by IP, and passes every socket filter. */
  static final int USUAL_RECEIVERS = 8;

  /** With the usual receivers at most, and 2^42 datagrams in a session. */
  static final int USUAL_MAX_BYTES = 1 + 2 * USUAL_RECEIVERS + 8 + 6 + 1 + 6;

  static Header ofAck(long session, long sequence) {
    return new Header(List.of(), session, sequence, -1, 0);
  }

  static Header read(WireReader in) {
    List<Integer> receivers = new ArrayList<>();
    for (int count = in.u8(); count > 0; count--) {
      receivers.add(in.u8() << 8 | in.u8());
    }
    long session = in.int64();
    long sequence = in.varint();
    if (receivers.isEmpty()) {
      return ofAck(session, sequence);
    }
    int ackerIndex = in.u8();
    if (ackerIndex >= receivers.size()) {
      throw new MalformedException("the acker is not a receiver");
    }
    return new Header(receivers, session, sequence, receivers.get(ackerIndex), in.varint());
  }

  boolean isAck() {
    return receivers.isEmpty();
  }

  byte[] toBytes() {
    WireWriter out = new WireWriter().u8(receivers.size());
    for (int receiver : receivers) {
      out.u8(receiver >> 8).u8(receiver & 0xFF);
    }
    out.int64(session).varint(sequence);
    if (!isAck()) {
      out.u8(receivers.indexOf(acker)).varint(turn);
    }
    return out.toBytes();
  }
}
