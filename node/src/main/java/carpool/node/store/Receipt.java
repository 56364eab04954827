package carpool.node.store;

import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.Optional;

/**
 * Says that a node has synced a blob, and what the blob is for.
 *
 * @param blob empty for work that gave no file
 * @param details mean nothing to the store
 */
public record Receipt(Optional<Digest> blob, byte[] details) {
  static void write(WireWriter out, Receipt receipt) {
    out.bool(receipt.blob.isPresent());
    receipt.blob.ifPresent(out::digest);
    out.bytes(receipt.details);
  }

  static Receipt read(WireReader in) {
    return new Receipt(in.bool() ? Optional.of(in.digest()) : Optional.empty(), in.bytes());
  }
}
