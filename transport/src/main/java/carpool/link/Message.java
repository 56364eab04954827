package carpool.link;

/**
 * What a connection carries. On the wire a message is its kind (1 byte), its call (4), its body's
 * length (4) and the first slice of its body. Each further slice is the byte {@link #NEXT_SLICE}
 * and the slice. Messages of one slice may come between the slices of a longer one.
 */
public record Message(Kind kind, int call, byte[] body) {
  static final int HEADER_BYTES = 9;
  public static final int SLICE_BYTES = 64 << 10;
  static final int NEXT_SLICE = 0xFF;

  public static final Message PING = new Message(Kind.PING, 0, new byte[0]);
  static final Message PONG = new Message(Kind.PONG, 0, new byte[0]);

  private static final int MAX_REASON_CHARS = 4000;

  public enum Kind {
    REQUEST,
    ANSWER,
    REFUSAL,
    PING,
    PONG
  }

  public static Message refusal(int call, RefusedException refusal) {
    String reason = String.valueOf(refusal.getMessage());
    return new Message(
        Kind.REFUSAL,
        call,
        new WireWriter()
            .varint(Integer.toUnsignedLong(refusal.code()))
            .string(reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)))
            .toBytes());
  }

  /** The inverse of {@link #refusal}. */
  public RefusedException toRefusal() {
    WireReader in = new WireReader(body);
    return new RefusedException((int) in.varint(), in.string());
  }
}
