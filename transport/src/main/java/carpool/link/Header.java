package carpool.link;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * The part of a datagram that is authenticated but not encrypted. The receivers come first, at
 * fixed offsets, so that {@link SocketFilter} can read them: a count and a list, or for a crowd
 * {@link #CROWD}, a length and a bit for each node. An {@link Ack} names no receivers.
 *
 * @param session chosen at random each time a sender starts
 * @param sequence never repeats within a session, not even for a repair: it is the nonce
 * @param acker the one receiver that should acknowledge this frame
 * @param turn how many frames this session gave that acker before this one
 * @param wantsAck whether the sender is waiting, so that the acker should answer at once
 */
public record Header(
    List<Integer> receivers, long session, long sequence, int acker, long turn, boolean wantsAck) {
  public static final int MAX_NODE = 8191;

  /** More are a crowd, such as the holders of a batch in every pod. */
  public static final int USUAL_RECEIVERS = 8;

  public static final int CROWD = 0xFF;

  /** With the usual receivers at most, and 2^42 datagrams in a session. */
  public static final int USUAL_MAX_BYTES = 1 + 2 * USUAL_RECEIVERS + 8 + 6 + 1 + 6;

  public static final int MAX_BITMAP_BYTES = MAX_NODE / 8 + 1;

  /** A header that is in no hurry for its ack. */
  public Header(List<Integer> receivers, long session, long sequence, int acker, long turn) {
    this(receivers, session, sequence, acker, turn, false);
  }

  public static Header ofAck(long session, long sequence) {
    return new Header(List.of(), session, sequence, -1, 0);
  }

  /** How far a header for these receivers, or for some of them, may exceed the usual bytes. */
  static int excessBytes(List<Integer> receivers) {
    if (receivers.size() <= USUAL_RECEIVERS) {
      return 0;
    }
    // The bitmap has a length before it, and the acker's index may take a second byte.
    int bitmapBytes = Collections.max(receivers) / 8 + 1;
    return Math.max(0, 2 + bitmapBytes + 1 - 2 * USUAL_RECEIVERS);
  }

  public static Header read(WireReader in) {
    List<Integer> receivers = readReceivers(in);
    long session = in.int64();
    long sequence = in.varint();
    if (receivers.isEmpty()) {
      return ofAck(session, sequence);
    }
    int indexAndFlag = in.varint32();
    int ackerIndex = indexAndFlag / 2;
    if (ackerIndex >= receivers.size()) {
      throw new MalformedException("the acker is not a receiver");
    }
    return new Header(
        receivers,
        session,
        sequence,
        receivers.get(ackerIndex),
        in.varint(),
        indexAndFlag % 2 == 1);
  }

  public boolean isAck() {
    return receivers.isEmpty();
  }

  public byte[] toBytes() {
    WireWriter out = new WireWriter();
    int ackerIndex = receivers.size() > USUAL_RECEIVERS ? writeBitmap(out) : writeList(out);
    out.int64(session).varint(sequence);
    if (!isAck()) {
      out.varint(2L * ackerIndex + (wantsAck ? 1 : 0)).varint(turn);
    }
    return out.toBytes();
  }

  private static List<Integer> readReceivers(WireReader in) {
    int count = in.u8();
    if (count == CROWD) {
      int length = in.u8() << 8 | in.u8();
      if (length > MAX_BITMAP_BYTES) {
        throw new MalformedException("a frame names more nodes than there can be");
      }
      return BitSet.valueOf(in.raw(length)).stream().boxed().toList();
    }
    List<Integer> receivers = new ArrayList<>();
    while (receivers.size() < count) {
      receivers.add(in.u8() << 8 | in.u8());
    }
    return receivers;
  }

  /** Returns the acker's index among the receivers as they will be read. */
  private int writeList(WireWriter out) {
    out.u8(receivers.size());
    receivers.forEach(receiver -> out.u8(receiver >> 8).u8(receiver & 0xFF));
    return receivers.indexOf(acker);
  }

  private int writeBitmap(WireWriter out) {
    BitSet named = new BitSet();
    receivers.forEach(named::set);
    byte[] bitmap = named.toByteArray();
    out.u8(CROWD).u8(bitmap.length >> 8).u8(bitmap.length & 0xFF).raw(bitmap, 0, bitmap.length);
    return named.get(0, acker).cardinality();
  }
}
