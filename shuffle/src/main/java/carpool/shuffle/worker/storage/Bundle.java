package carpool.shuffle.worker.storage;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.protocol.BundleFormat;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A bundle that has arrived in the inbox. {@link BundleFormat} gives its layout.
 *
 * <p>Its tag is the checksum of the map output that the pieces came from, XORed with a hash of
 * their digests as they were when mapped. So an owner works out from what arrived which checksum it
 * implies. That is the accepted checksum only if the bundle is undamaged, rightly decoded, and not
 * of a replica that differs.
 *
 * @param pieces one for each of the owner's partitions, with the checksum that the bundle implies
 */
public record Bundle(List<Piece> pieces) {
  public int input() {
    return pieces.get(0).input();
  }

  public Digest checksum() {
    return pieces.get(0).checksum();
  }

  /** Where it ends in its file. */
  public long end() {
    Piece last = pieces.get(pieces.size() - 1);
    return last.offset() + last.length();
  }

  /** Adds the bundle of these partitions to the end of a unit, unless it has no rows. */
  public static void appendTo(
      Unit unit, StageFolder folder, MapOutput output, List<Integer> partitions) {
    List<Piece> pieces = partitions.stream().map(output::piece).toList();
    if (pieces.stream().allMatch(piece -> piece.length() == 0)) {
      return;
    }
    unit.append(header(partitions, pieces));
    Path file = folder.resolve(output.fileName());
    pieces.forEach(piece -> unit.append(file, piece.offset(), piece.length()));
  }

  /** What comes before these pieces, which are all of one map output. */
  public static byte[] header(List<Integer> partitions, List<Piece> pieces) {
    WireWriter header = new WireWriter().varint(pieces.get(0).input());
    header.digest(masked(pieces.get(0).checksum(), partitions, pieces));
    pieces.forEach(piece -> header.varint(piece.length()));
    return header.toBytes();
  }

  /** Reads and hashes the bundle that starts at this offset, if it ends by {@code limit}. */
  public static Optional<Bundle> read(
      ByteSource source, long offset, long limit, List<Integer> partitions) {
    long headerBytes = Math.min(limit - offset, BundleFormat.maxHeaderBytes(partitions.size()));
    byte[] header = new byte[(int) headerBytes];
    try {
      source.read(offset, header, 0, header.length);
      WireReader in = new WireReader(header);
      int input = in.varint32();
      Digest tag = in.digest();
      long[] sizes = partitions.stream().mapToLong(partition -> in.varint()).toArray();
      long position = offset + in.position();
      List<Piece> pieces = new ArrayList<>();
      for (long size : sizes) {
        if (size > limit - position) {
          return Optional.empty();
        }
        Digest digest = size == 0 ? Piece.EMPTY : source.digest(position, size);
        pieces.add(new Piece(input, tag, Inbox.NAME, position, size, digest));
        position += size;
      }
      Digest checksum = masked(tag, partitions, pieces);
      pieces.replaceAll(piece -> piece.withChecksum(checksum));
      return pieces.isEmpty()
          ? Optional.empty()
          : Optional.of(new Bundle(new Pieces(input, checksum, Inbox.NAME, pieces)));
    } catch (IOException | MalformedException e) {
      return Optional.empty();
    }
  }

  /** Makes a tag of a checksum, and a checksum of a tag. */
  private static Digest masked(Digest value, List<Integer> partitions, List<Piece> pieces) {
    Digest.Hasher hasher = Digest.hasher();
    for (int i = 0; i < pieces.size(); i++) {
      Piece piece = pieces.get(i);
      hasher.putLong(piece.input()).putLong(partitions.get(i));
      hasher.putLong(piece.length()).putDigest(piece.digest());
    }
    Digest mask = hasher.finish();
    return new Digest(value.high() ^ mask.high(), value.low() ^ mask.low());
  }
}
