package carpool.shuffle.worker.storage;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import carpool.shuffle.protocol.BundleFormat;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.PieceSizes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The file that mapping one input gave: its pieces in partition order, its {@link
 * AccumulatorUpdates}, a footer of their sizes and digests, and the footer's length. The footer's
 * digest is the checksum. The checksum is in the file's name, so a late attempt with other rows can
 * never replace an accepted output.
 *
 * <p>These files are not synced: they can be made again, and every use checks a digest.
 */
public record MapOutput(
    int input, Digest checksum, Pieces pieces, AccumulatorUpdates updates, long fileBytes) {
  static final String PREFIX = "map-";
  private static final int MAX_FOOTER_BYTES = 8 << 20;

  public static String fileName(int input, Digest checksum) {
    return PREFIX + input + "-" + checksum.hex();
  }

  public static byte[] footer(long[] sizes, Digest[] digests) {
    WireWriter out = new WireWriter();
    for (int partition = 0; partition < sizes.length; partition++) {
      out.varint(sizes[partition]);
      if (sizes[partition] > 0) {
        out.digest(digests[partition]);
      }
    }
    return out.toBytes();
  }

  /** Reads the footer. The pieces name the file as {@link #fileName} does, whatever it is now. */
  static MapOutput read(Path file, int input) throws IOException {
    long fileBytes = Files.size(file);
    long footerEnd = fileBytes - Integer.BYTES;
    if (footerEnd < 0) {
      throw new MalformedException("a map output has no footer");
    }
    byte[] footer;
    try (OpenFiles files = new OpenFiles()) {
      ByteBuffer trailer = ByteBuffer.allocate(Integer.BYTES);
      files.read(file, footerEnd, trailer.array(), 0, Integer.BYTES);
      int footerBytes = trailer.getInt();
      if (footerBytes < 0 || footerBytes > Math.min(footerEnd, MAX_FOOTER_BYTES)) {
        throw new MalformedException("a map output's footer has an impossible length");
      }
      footer = new byte[footerBytes];
      files.read(file, footerEnd - footerBytes, footer, 0, footerBytes);
    }
    Digest checksum = Digest.of(footer);
    String name = fileName(input, checksum);
    Piece empty = new Piece(input, checksum, name, 0, 0, Piece.EMPTY);
    List<Piece> pieces = new ArrayList<>();
    long offset = 0;
    for (WireReader in = new WireReader(footer); in.remaining() > 0; ) {
      long size = in.varint();
      if (size > footerEnd - footer.length - offset) {
        throw new MalformedException("a map output's pieces overrun its file");
      }
      pieces.add(size == 0 ? empty : new Piece(input, checksum, name, offset, size, in.digest()));
      offset += size;
    }
    AccumulatorUpdates updates = new AccumulatorUpdates(offset, footerEnd - footer.length - offset);
    return new MapOutput(
        input, checksum, new Pieces(input, checksum, name, pieces), updates, fileBytes);
  }

  public String fileName() {
    return fileName(input, checksum);
  }

  /** Empty if its accumulator updates are lost, or too long to be listed. */
  public Optional<MapReport> report(StageFolder folder) {
    return updates.read(folder.resolve(fileName())).map(this::reportWith);
  }

  public MapReport reportWith(byte[] accumulatorUpdates) {
    PieceSizes sizes = new PieceSizes(pieces.stream().mapToLong(Piece::length).toArray());
    return new MapReport(input, checksum, sizes, accumulatorUpdates);
  }

  public long bundleBytes(List<Integer> partitions) {
    return BundleFormat.length(input, partitions, partition -> pieces.length(checked(partition)));
  }

  public Piece piece(int partition) {
    return pieces.get(checked(partition));
  }

  private int checked(int partition) {
    if (partition >= pieces.size()) {
      throw new MalformedException("a map output has no partition " + partition);
    }
    return partition;
  }
}
