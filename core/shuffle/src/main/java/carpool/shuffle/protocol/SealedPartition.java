package carpool.shuffle.protocol;

import carpool.link.Digest;
import java.io.Serializable;

/**
 * What a reducer is given to read a partition by.
 *
 * @param seal a digest of the accepted pieces that have rows, in input order. A reader that arrives
 *     at the same digest has exactly one piece of every input.
 */
public record SealedPartition(Digest stage, long session, int partition, Digest seal)
    implements Serializable {
  /** Adds the next piece to a seal. */
  public static void include(Digest.Hasher seal, int input, Digest root, long pieceBytes) {
    if (pieceBytes > 0) {
      seal.putLong(input).putDigest(root).putLong(pieceBytes);
    }
  }
}
