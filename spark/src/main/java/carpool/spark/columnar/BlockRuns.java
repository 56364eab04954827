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
      for (int i = copyHeader(run); i > 0; i--) {
        stream.copySection(run);
      }
    }
    return Arrays.copyOf(run.bytes(), run.size());
  }

  /** Returns the number of the block's sections. */
  private int copyHeader(Output run) throws IOException {
    int version = stream.u8();
    run.u8(version);
    if (version == BlockFormat.CODEBOOK_VERSION) {
      run.word(stream.word());
      return Integer.bitCount(copyVarint(run));
    }
    int rows = copyVarint(run);
    return BlockFormat.sectionsOfSharedBlock(fields, rows, copyVarint(run));
  }

  private int copyVarint(Output run) throws IOException {
    int value = stream.varint();
    run.varint(value);
    return value;
  }
}
