package carpool.spark.columnar;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/** Cuts a share's stream into ranges of whole blocks, without decoding them. Not thread-safe. */
public final class BlockCutter {
  private final BlockStream stream = new BlockStream();
  private final int fields;

  /** The caller closes the stream. */
  public BlockCutter(InputStream share, int fields) {
    this.fields = fields;
    stream.reset(share);
  }

  /** The next blocks, up to the one that reaches {@code minBytes}. At the end there are none. */
  public byte[] next(int minBytes) throws IOException {
    Output range = new Output();
    while (range.size() < minBytes && stream.hasMore()) {
      for (int i = copyHeader(range); i > 0; i--) {
        stream.copySection(range);
      }
    }
    return Arrays.copyOf(range.bytes(), range.size());
  }

  /** Returns the number of the block's sections. */
  private int copyHeader(Output range) throws IOException {
    int version = stream.u8();
    range.u8(version);
    if (version == BlockFormat.CODEBOOK_VERSION) {
      range.word(stream.word());
      return Integer.bitCount(copyVarint(range));
    }
    int rows = copyVarint(range);
    int present = version == BlockFormat.VERSION ? 1 : copyVarint(range);
    return BlockFormat.sectionsOfSharedBlock(fields, rows, present);
  }

  private int copyVarint(Output range) throws IOException {
    int value = stream.varint();
    range.varint(value);
    return value;
  }
}
