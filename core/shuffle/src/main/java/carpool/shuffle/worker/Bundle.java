package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.protocol.Piece;
import carpool.shuffle.protocol.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * One input's pieces for one owner, as they travel: a tag, the pieces' sizes, the pieces. A unit is
 * bundles end to end, and a pull asks for a range of one.
 *
 * <p>The tag is the root of the output that the pieces came from, XORed with a hash of their
 * digests as they were when mapped. So an owner works out from what arrived which root it implies.
 * That is the accepted root only if the bundle is undamaged and not of a replica that differs.
 */
public final class Bundle {
  private static final int MAX_VARINT_BYTES = 10;
  private static final long MAX_BYTES = 1L << 40;

  private Bundle() {}

  public static long length(long[] pieceBytes) {
    long rows = Arrays.stream(pieceBytes).sum();
    return rows == 0
        ? 0
        : Digest.BYTES + Arrays.stream(pieceBytes).map(WireWriter::varintBytes).sum() + rows;
  }

  /** Reads the length of a bundle that has rows. Any message's lengths add up without overflow. */
  public static long readLength(WireReader in) {
    long bytes = in.varint();
    if (bytes <= Digest.BYTES || bytes > MAX_BYTES) {
      throw new MalformedException("no bundle has " + bytes + " bytes");
    }
    return bytes;
  }

  /** Adds the bundle of these partitions to the end of a unit. */
  static void appendTo(Unit unit, Path folder, MapOutput output, List<Integer> partitions) {
    List<Piece> pieces = partitions.stream().map(output::piece).toList();
    WireWriter header = new WireWriter().digest(masked(output.root(), partitions, pieces));
    pieces.forEach(piece -> header.varint(piece.length()));
    unit.append(header.toBytes());
    Path file = folder.resolve(output.fileName());
    pieces.forEach(piece -> unit.append(file, piece.offset(), piece.length()));
  }

  /** The pieces of the bundle that has arrived there, if it is the one that was wanted. */
  static Optional<List<Piece>> verify(
      OpenFiles files, Region region, Request.Wanted wanted, List<Integer> partitions) {
    return read(files, region, wanted.input(), partitions)
        .filter(pieces -> root(pieces).equals(wanted.root()));
  }

  static Digest root(List<Piece> bundle) {
    return bundle.get(0).root();
  }

  /** The pieces of the bundle that has arrived there, with the root that it implies. Unverified. */
  static Optional<List<Piece>> read(
      OpenFiles files, Region region, int input, List<Integer> partitions) {
    Path file = region.file();
    long offset = region.offset();
    long end = offset + region.length();
    long mostHeaderBytes = Digest.BYTES + (long) MAX_VARINT_BYTES * partitions.size();
    byte[] header = new byte[(int) Math.min(region.length(), mostHeaderBytes)];
    String name = file.getFileName().toString();
    try {
      files.read(file, offset, header, 0, header.length);
      WireReader in = new WireReader(header);
      Digest tag = in.digest();
      long[] sizes = partitions.stream().mapToLong(partition -> in.varint()).toArray();
      long position = offset + in.position();
      List<Piece> pieces = new ArrayList<>();
      for (long size : sizes) {
        if (size > end - position) {
          return Optional.empty();
        }
        Digest digest = size == 0 ? Piece.EMPTY : files.digest(file, position, size);
        pieces.add(new Piece(input, tag, name, position, size, digest));
        position += size;
      }
      Digest root = masked(tag, partitions, pieces);
      return Optional.of(pieces.stream().map(piece -> piece.withRoot(root)).toList())
          .filter(found -> !found.isEmpty());
    } catch (IOException | MalformedException e) {
      return Optional.empty();
    }
  }

  /** Makes a tag of a root, and a root of a tag. */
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
