package carpool.shuffle.protocol;

import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.worker.AccumulatorUpdates;
import carpool.shuffle.worker.Bundle;
import java.util.List;

/**
 * What a node tells the driver of one map output.
 *
 * @param root covers every piece's size and digest, so replicas agree exactly when their roots do
 * @param memo what its task left for the driver, or no bytes. Replicas need not agree on it.
 */
public record MapReport(int input, Digest root, PieceSizes pieceBytes, byte[] memo) {
  public MapReport(int input, Digest root, long[] pieceBytes) {
    this(input, root, new PieceSizes(pieceBytes), AccumulatorUpdates.NONE);
  }

  public byte[] encode() {
    return write(new WireWriter()).toBytes();
  }

  public static MapReport decode(byte[] bytes) {
    return read(new WireReader(bytes));
  }

  WireWriter write(WireWriter out) {
    return PackedSizes.write(out.varint(input).digest(root), pieceBytes.toArray()).bytes(memo);
  }

  static MapReport read(WireReader in) {
    return new MapReport(
        in.varint32(), in.digest(), new PieceSizes(PackedSizes.read(in)), in.bytes());
  }

  /** The size of the bundle of these partitions' pieces, or 0 if they are all empty. */
  public long bundleBytes(List<Integer> partitions) {
    return Bundle.length(partitions.stream().mapToLong(pieceBytes::get).toArray());
  }
}
