package carpool.spark.columnar;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Cuts a share's stream into runs of whole blocks, without decoding them. Not thread-safe. */
public final class BlockRuns {
  private final BlockStream stream = new BlockStream();
  private final int fields;

  /** The caller closes the stream. */
  public BlockRuns(InputStream share, int fields) {
    this.fields = fields;
    stream.reset(share);
  }

  /** The next blocks, up to the one that reaches {@code minBytes}. At the end there are none. */
  public byte[] next(int minBytes) throws IOException {
    Output run = new Output();
    while (run.size() < minBytes && stream.hasMore()) {
      run.u8(stream.u8());
      int rows = stream.varint();
      int present = stream.varint();
      run.varint(rows);
      run.varint(present);
      for (int i = BlockFormat.sectionsOfSharedBlock(fields, rows, present); i > 0; i--) {
        stream.copySection(run);
      }
    }
    return Arrays.copyOf(run.bytes(), run.size());
  }
}
