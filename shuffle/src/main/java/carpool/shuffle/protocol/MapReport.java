package carpool.shuffle.protocol;

import carpool.link.Digest;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import com.google.protobuf.ByteString;
import java.util.List;

/**
 * What a node tells the driver of one map output. It travels as a {@link MapStatus}.
 *
 * @param checksum covers every piece's size and checksum, so two replicas agree exactly when their
 *     checksums do
 * @param accumulatorUpdates what its task left for the driver. Replicas need not agree on it.
 * @param rows its pieces end to end, or none unless it is tiny and was asked to bring them
 */
public record MapReport(
    int input, Digest checksum, PieceSizes pieceBytes, byte[] accumulatorUpdates, byte[] rows) {
  /** The input, the checksum, and the tags and lengths of the fields. */
  private static final int FIXED_BYTES = 30;

  public MapReport(int input, Digest checksum, PieceSizes pieceBytes, byte[] accumulatorUpdates) {
    this(input, checksum, pieceBytes, accumulatorUpdates, new byte[0]);
  }

  public MapReport withRows(byte[] pieces) {
    return new MapReport(input, checksum, pieceBytes, accumulatorUpdates, pieces);
  }

  public MapReport(int input, Digest checksum, long[] pieceBytes) {
    this(input, checksum, new PieceSizes(pieceBytes), new byte[0]);
  }

  public byte[] encode() {
    return toStatus().toByteArray();
  }

  /** About the length of {@link #encode}, which is too slow to call for each report. */
  public long encodedBytes() {
    return FIXED_BYTES + pieceBytes.packedBytes() + accumulatorUpdates.length + rows.length;
  }

  public static MapReport decode(byte[] bytes) {
    return of(Messages.parse(MapStatus.parser(), bytes));
  }

  public MapStatus toStatus() {
    byte[] sizes = PackedSizes.write(new WireWriter(), pieceBytes.toArray()).toBytes();
    return MapStatus.newBuilder()
        .setInput(input)
        .setChecksum(Messages.bytes(checksum))
        .setPieceSizes(ByteString.copyFrom(sizes))
        .setAccumulatorUpdates(ByteString.copyFrom(accumulatorUpdates))
        .setRows(ByteString.copyFrom(rows))
        .build();
  }

  public static MapReport of(MapStatus status) {
    return new MapReport(
        Messages.unsigned(status.getInput()),
        Messages.digest(status.getChecksum()),
        new PieceSizes(PackedSizes.read(new WireReader(status.getPieceSizes().toByteArray()))),
        status.getAccumulatorUpdates().toByteArray(),
        status.getRows().toByteArray());
  }

  /** The length of the bundle of these partitions' pieces, or 0 if they are all empty. */
  public long bundleBytes(List<Integer> partitions) {
    return BundleFormat.length(input, partitions, pieceBytes::get);
  }
}
