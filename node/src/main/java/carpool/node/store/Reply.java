package carpool.node.store;

import carpool.link.RefusedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.List;

/**
 * What a node says to an {@link Offer}.
 *
 * @param gaps the frames that it wants: none once the blob is verified and synced
 * @param refusal why it cannot have the blob, or null
 */
public record Reply(List<Gap> gaps, RefusedException refusal) {
  public static Reply wanting(List<Gap> gaps) {
    return new Reply(gaps, null);
  }

  static Reply refusing(RefusedException refusal) {
    return new Reply(List.of(), refusal);
  }

  public static Reply read(WireReader in) {
    return in.bool()
        ? refusing(new RefusedException(in.varint32(), in.string()))
        : wanting(in.list(Gap::read));
  }

  static void write(WireWriter out, Reply reply) {
    out.bool(reply.refusal != null);
    if (reply.refusal != null) {
      out.varint(reply.refusal.code()).string(reply.refusal.getMessage());
    } else {
      out.list(reply.gaps, Gap::write);
    }
  }
}
