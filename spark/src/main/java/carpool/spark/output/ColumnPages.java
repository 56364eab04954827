package carpool.spark.output;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/** Writes a column of a row group as pages, in the encoding that compresses a sample of it best. */
final class ColumnPages implements AutoCloseable {
  private static final int ZSTD_LEVEL = Integer.getInteger("level", 3);
  private static final int PAGE_ENTRIES = 1 << 16;
  private static final int SAMPLE_VALUES = 2048;

  /** Fewer values are written plain: trials would cost more than they could save. */
  private static final int LEAST_FOR_TRIALS = 16;

  /** A dictionary page's header, and its mention in the footer. */
  private static final int DICTIONARY_OVERHEAD_BYTES = 24;

  private static final int MAX_BOUND_BYTES = 64;

  private final PositionedOutput out;
  private final PageBuffer page = new PageBuffer();
  private final PageEncoder encoder = new PageEncoder(page);
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(ZSTD_LEVEL);
  private byte[] compressed = new byte[0];
  private long bytesSavedByZstd;

  ColumnPages(PositionedOutput out) {
    this.out = out;
  }

  ColumnMetaData write(ColumnBuffer column) throws IOException {
    Values values = column.values();
    Optional<Dictionary> dictionary = Optional.empty();
    Encoding encoding = Encoding.PLAIN;
    if (values.count() >= LEAST_FOR_TRIALS && values.typeName() != PrimitiveTypeName.BOOLEAN) {
      dictionary = Dictionary.of(values);
      encoding = choose(values, dictionary);
    }
    ColumnMetaData metadata =
        new ColumnMetaData()
            .setType(typeOf(values))
            .setPath_in_schema(List.of(column.descriptor().getPath()))
            .setCodec(CompressionCodec.ZSTD)
            .setNum_values(column.entryCount())
            .setEncodings(List.of(Encoding.RLE, encoding));
    long start = out.position();
    bytesSavedByZstd = 0;
    if (encoding == Encoding.RLE_DICTIONARY) {
      writeDictionaryPage(dictionary.orElseThrow());
      metadata
          .setDictionary_page_offset(start)
          .setEncodings(List.of(Encoding.PLAIN, Encoding.RLE, encoding));
    }
    metadata.setData_page_offset(out.position());
    writeDataPages(column, encoding, dictionary);

    Statistics<?> statistics = dictionary.map(Dictionary::entries).orElse(values).bounds();
    statistics.incrementNumNulls(column.entryCount() - values.count());
    return metadata
        .setStatistics(ParquetMetadataConverter.toParquetStatistics(statistics, MAX_BOUND_BYTES))
        .setTotal_compressed_size(out.position() - start)
        .setTotal_uncompressed_size(out.position() - start + bytesSavedByZstd);
  }

  @Override
  public void close() {
    compressor.close();
  }

  private Encoding choose(Values values, Optional<Dictionary> dictionary) {
    // From the middle: at the start, a dictionary's ids are still small and flatter it.
    int sampled = Math.min(values.count(), SAMPLE_VALUES);
    int from = values.from() + (values.count() - sampled) / 2;
    Values sample = values.slice(from, from + sampled);
    Encoding best = Encoding.PLAIN;
    long bestBytes = Long.MAX_VALUE;
    for (Encoding candidate : candidates(values)) {
      page.clear();
      encoder.values(candidate, sample);
      long bytes = (long) compress() * values.count() / sampled;
      if (bytes < bestBytes) {
        best = candidate;
        bestBytes = bytes;
      }
    }
    if (dictionary.isEmpty()) {
      return best;
    }
    page.clear();
    encoder.ids(dictionary.get(), sample);
    long bytes = (long) compress() * values.count() / sampled + DICTIONARY_OVERHEAD_BYTES;
    if (bytes < bestBytes) {
      page.clear();
      encoder.values(Encoding.PLAIN, dictionary.get().entries());
      bytes += compress();
    }
    return bytes < bestBytes ? Encoding.RLE_DICTIONARY : best;
  }

  /** Those that Spark's vectorised reader knows, which BYTE_STREAM_SPLIT is not among. */
  private static List<Encoding> candidates(Values values) {
    return switch (values.typeName()) {
      case INT32, INT64 -> List.of(Encoding.PLAIN, Encoding.DELTA_BINARY_PACKED);
      case BINARY ->
          List.of(Encoding.PLAIN, Encoding.DELTA_LENGTH_BYTE_ARRAY, Encoding.DELTA_BYTE_ARRAY);
      default -> List.of(Encoding.PLAIN);
    };
  }

  private static Type typeOf(Values values) {
    return values.typeName() == PrimitiveTypeName.BINARY
        ? Type.BYTE_ARRAY
        : Type.valueOf(values.typeName().name());
  }

  private void writeDictionaryPage(Dictionary dictionary) throws IOException {
    page.clear();
    encoder.values(Encoding.PLAIN, dictionary.entries());
    writePage(
        new PageHeader()
            .setType(PageType.DICTIONARY_PAGE)
            .setDictionary_page_header(
                new DictionaryPageHeader(dictionary.entries().count(), Encoding.PLAIN)));
  }

  private void writeDataPages(
      ColumnBuffer column, Encoding encoding, Optional<Dictionary> dictionary) throws IOException {
    ColumnDescriptor descriptor = column.descriptor();
    int nextValue = 0;
    for (int from = 0, to; from < column.entryCount(); from = to) {
      to = pageEnd(column, from);
      Values values = column.values().slice(nextValue, nextValue + countValues(column, from, to));
      nextValue = values.to();
      page.clear();
      encoder.levels(column.repetitionLevels(), from, to, descriptor.getMaxRepetitionLevel());
      encoder.levels(column.definitionLevels(), from, to, descriptor.getMaxDefinitionLevel());
      if (encoding == Encoding.RLE_DICTIONARY) {
        encoder.ids(dictionary.orElseThrow(), values);
      } else {
        encoder.values(encoding, values);
      }
      writePage(
          new PageHeader()
              .setType(PageType.DATA_PAGE)
              .setData_page_header(
                  new DataPageHeader(to - from, encoding, Encoding.RLE, Encoding.RLE)));
    }
  }

  /** A page ends where a row does. */
  private static int pageEnd(ColumnBuffer column, int from) {
    int end = Math.min(column.entryCount(), from + PAGE_ENTRIES);
    while (end < column.entryCount() && column.repetitionLevels()[end] != 0) {
      end++;
    }
    return end;
  }

  private static int countValues(ColumnBuffer column, int from, int to) {
    byte[] levels = column.definitionLevels();
    int defined = column.descriptor().getMaxDefinitionLevel();
    int count = 0;
    for (int i = from; i < to; i++) {
      count += levels[i] == defined ? 1 : 0;
    }
    return count;
  }

  private void writePage(PageHeader header) throws IOException {
    int size = compress();
    Util.writePageHeader(
        header.setUncompressed_page_size(page.size()).setCompressed_page_size(size), out);
    out.write(compressed, 0, size);
    bytesSavedByZstd += page.size() - size;
  }

  /** Compresses the page into {@link #compressed}, and returns the size. */
  private int compress() {
    int bound = Math.toIntExact(Zstd.compressBound(page.size()));
    if (compressed.length < bound) {
      compressed = new byte[bound];
    }
    return compressor.compressByteArray(compressed, 0, bound, page.bytes(), 0, page.size());
  }
}
