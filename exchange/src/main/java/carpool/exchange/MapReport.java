package carpool.exchange;

import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.List;

/**
 * What a node tells the driver of one map output.
 *
 * @param root covers every piece's size and digest, so replicas agree exactly when their roots do
 */
public record MapReport(int input, Digest root, PieceSizes pieceBytes) {
  public MapReport(int input, Digest root, long[] pieceBytes) {
    this(input, root, new PieceSizes(pieceBytes));
  }

  public byte[] encode() {
    return write(new WireWriter()).toBytes();
  }

  public static MapReport decode(byte[] bytes) {
    return read(new WireReader(bytes));
  }

  WireWriter write(WireWriter out) {
    return PackedSizes.write(out.varint(input).digest(root), pieceBytes.toArray());
  }

  static MapReport read(WireReader in) {
    return new MapReport(in.varint32(), in.digest(), PackedSizes.read(in));
  }

  /** The size of the bundle of these partitions' pieces, or 0 if they are all empty. */
  public long bundleBytes(List<Integer> partitions) {
    return Bundle.length(partitions.stream().mapToLong(pieceBytes::get).toArray());
  }
}
