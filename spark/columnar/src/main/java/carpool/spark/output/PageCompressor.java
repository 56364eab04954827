package carpool.spark.output;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Compresses one page after another, with one native context. */
final class PageCompressor implements AutoCloseable {
  private static final int LEVEL = 3;

  /** Doubles have no better encoding than plain, and a deeper search takes a fifth off them. */
  private static final int DOUBLES_LEVEL = 5;

  private final ZstdCompressCtx context = new ZstdCompressCtx();
  private byte[] compressed = new byte[0];

  /** Compresses a page of a column of this type into {@link #bytes}, and returns the size. */
  int compress(PageBuffer page, PrimitiveTypeName type) {
    int bound = Math.toIntExact(Zstd.compressBound(page.size()));
    if (compressed.length < bound) {
      compressed = new byte[bound];
    }
    return context
        .setLevel(type == PrimitiveTypeName.DOUBLE ? DOUBLES_LEVEL : LEVEL)
        .compressByteArray(compressed, 0, bound, page.bytes(), 0, page.size());
  }

  byte[] bytes() {
    return compressed;
  }

  @Override
  public void close() {
    context.close();
  }
}
