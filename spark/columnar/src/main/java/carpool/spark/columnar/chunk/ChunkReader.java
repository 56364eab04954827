package carpool.spark.columnar.chunk;

import carpool.link.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;

/** Turns a stored chunk back into blocks, for a {@link carpool.spark.columnar.BlockDecoder}. */
public final class ChunkReader {
  /**
   * Blocks in which only the wanted columns may be decoded, and the bytes that are read for them.
   */
  public record Columns(InputStream blocks, long bytes) {}

  private ChunkReader() {}

  /**
   * The blocks of a whole chunk, which the caller verifies. Blocks that are not stored by column
   * pass through. Closing the result closes the chunk.
   */
  public static InputStream blocks(InputStream chunk) throws IOException {
    PushbackInputStream in = new PushbackInputStream(chunk);
    int first = in.read();
    if (first >= 0) {
      in.unread(first);
    }
    return first == ChunkFormat.GROUP ? new InterleavedColumns(new StreamedGroups(in)) : in;
  }

  /**
   * Reads only these columns of a chunk's file, and verifies them against the whole file's digest
   * before it gives any of their bytes. Empty if the file is not stored by column, or its footer is
   * damaged or another chunk's: only a whole read can tell which.
   *
   * @param intactCopy opens the whole chunk, verified, if a column turns out to be damaged
   */
  public static Optional<Columns> columns(
      Path path, Digest digest, int[] columns, Supplier<InputStream> intactCopy) {
    try {
      RandomAccessFile file = new RandomAccessFile(path.toFile(), "r");
      Optional<VerifiedColumns> groups = Optional.empty();
      try {
        groups =
            ChunkFooter.read(file, digest)
                .map(footer -> new VerifiedColumns(file, footer, columns, intactCopy));
        return groups.map(it -> new Columns(new InterleavedColumns(it), it.wantedBytes()));
      } finally {
        if (groups.isEmpty()) {
          file.close();
        }
      }
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }
}
