package carpool.spark.output;

import carpool.spark.output.EncodingTrials.Choice;
import carpool.spark.output.EncodingTrials.CompressedPage;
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

/** Writes a column of a row group as pages. */
final class ColumnPages implements AutoCloseable {
  private static final int PAGE_ENTRIES = 1 << 16;
  private static final int MAX_BOUND_BYTES = 64;

  private final PositionedOutput out;
  private final PageBuffer page = new PageBuffer();
  private final PageEncoder encoder = new PageEncoder(page);
  private final PageCompressor compressor = new PageCompressor();
  private final EncodingTrials trials;
  private long bytesSavedByZstd;

  ColumnPages(PositionedOutput out, int maxTrialBytes) {
    this.out = out;
    trials = new EncodingTrials(compressor, maxTrialBytes);
  }

  ColumnMetaData write(ColumnBuffer column) throws IOException {
    Values values = column.values();
    Choice choice = trials.choose(values);
    Encoding encoding = choice.encoding();
    Optional<Dictionary> dictionary = choice.dictionary();
    ColumnMetaData metadata =
        new ColumnMetaData()
            .setType(typeOf(values))
            .setPath_in_schema(List.of(column.descriptor().getPath()))
            .setCodec(CompressionCodec.ZSTD)
            .setNum_values(column.entryCount())
            .setEncodings(List.of(Encoding.RLE, encoding));
    long start = out.position();
    bytesSavedByZstd = 0;
    if (dictionary.isPresent()) {
      writeDictionaryPage(dictionary.get());
      metadata
          .setDictionary_page_offset(start)
          .setEncodings(List.of(Encoding.PLAIN, Encoding.RLE, encoding));
    }
    metadata.setData_page_offset(out.position());
    writeDataPages(column, choice);

    Statistics<?> statistics = Bounds.of(dictionary.map(Dictionary::entries).orElse(values));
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

  private static Type typeOf(Values values) {
    return values.typeName() == PrimitiveTypeName.BINARY
        ? Type.BYTE_ARRAY
        : Type.valueOf(values.typeName().name());
  }

  private void writeDictionaryPage(Dictionary dictionary) throws IOException {
    CompressedPage entries = trials.pageOf(dictionary);
    var header = new DictionaryPageHeader(dictionary.entries().count(), Encoding.PLAIN);
    writePage(
        new PageHeader(
                PageType.DICTIONARY_PAGE, entries.uncompressedBytes(), entries.bytes().length)
            .setDictionary_page_header(header),
        entries.bytes());
  }

  private void writeDataPages(ColumnBuffer column, Choice choice) throws IOException {
    ColumnDescriptor descriptor = column.descriptor();
    int nextValue = 0;
    for (int from = 0, to; from < column.entryCount(); from = to) {
      to = pageEnd(column, from);
      Values values = column.values().slice(nextValue, nextValue + countValues(column, from, to));
      nextValue = values.to();
      page.clear();
      encoder.levels(column.repetitionLevels(), from, to, descriptor.getMaxRepetitionLevel());
      encoder.levels(column.definitionLevels(), from, to, descriptor.getMaxDefinitionLevel());
      choice.encode(values, encoder);
      DataPageHeader header =
          new DataPageHeader(to - from, choice.encoding(), Encoding.RLE, Encoding.RLE);
      int size = compressor.compress(page, values.typeName());
      writePage(
          new PageHeader(PageType.DATA_PAGE, page.size(), size).setData_page_header(header),
          compressor.bytes());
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
    if (column.values().count() == column.entryCount()) {
      return to - from;
    }
    byte[] levels = column.definitionLevels();
    int defined = column.descriptor().getMaxDefinitionLevel();
    int count = 0;
    for (int i = from; i < to; i++) {
      count += levels[i] == defined ? 1 : 0;
    }
    return count;
  }

  private void writePage(PageHeader header, byte[] compressed) throws IOException {
    Util.writePageHeader(header, out);
    out.write(compressed, 0, header.getCompressed_page_size());
    bytesSavedByZstd += header.getUncompressed_page_size() - header.getCompressed_page_size();
  }
}
