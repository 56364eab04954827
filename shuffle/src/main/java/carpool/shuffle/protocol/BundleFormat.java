package carpool.shuffle.protocol;

import carpool.link.Digest;
import carpool.link.WireWriter;
import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * A bundle is one input's pieces for one owner, as they travel: the input's number, a tag of 16
 * bytes, the size of each piece, and the pieces. Numbers are varints. A unit is bundles end to end,
 * so its owner can cut it up without being told what is in it.
 */
public final class BundleFormat {
  private static final int MAX_VARINT_BYTES = 10;

  private BundleFormat() {}

  /** It is 0 if all the pieces are empty, because such a bundle is never sent. */
  public static long length(int input, List<Integer> partitions, IntToLongFunction pieceBytes) {
    long rows = 0;
    long header = WireWriter.varintBytes(input) + Digest.BYTES;
    for (int partition : partitions) {
      long bytes = pieceBytes.applyAsLong(partition);
      rows += bytes;
      header += WireWriter.varintBytes(bytes);
    }
    return rows == 0 ? 0 : header + rows;
  }

  public static long maxHeaderBytes(int partitions) {
    return Digest.BYTES + MAX_VARINT_BYTES * (1L + partitions);
  }
}
