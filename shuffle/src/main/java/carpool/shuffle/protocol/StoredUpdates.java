package carpool.shuffle.protocol;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.Optional;

/** The form in which a map output's file holds its accumulator updates: after their digest. */
public final class StoredUpdates {
  private StoredUpdates() {}

  public static byte[] encode(byte[] updates) {
    return updates.length == 0
        ? updates
        : new WireWriter().digest(Digest.of(updates)).bytes(updates).toBytes();
  }

  /** Empty if they are damaged. */
  public static Optional<byte[]> decode(byte[] stored) {
    if (stored.length == 0) {
      return Optional.of(stored);
    }
    try {
      WireReader in = new WireReader(stored);
      Digest digest = in.digest();
      return Optional.of(in.bytes()).filter(updates -> Digest.of(updates).equals(digest));
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }
}
