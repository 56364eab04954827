package carpool.spark.output;

import carpool.node.client.OutputList;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.format.converter.ParquetMetadataConverter;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.schema.MessageType;

/** A Parquet file's frame: row groups, then a footer in which every list has a fixed order. */
final class FileLayout implements Closeable {
  /**
   * Readers distrust the statistics of a writer whose name they cannot parse. The version is that
   * of this layout, not of the release, so that an upgrade does not by itself change the bytes.
   */
  private static final String CREATED_BY = OutputList.PARQUET_WRITER;

  private final PositionedOutput out;
  private final ColumnPages pages;
  private final List<RowGroup> rowGroups = new ArrayList<>();

  FileLayout(OutputStream file, int maxTrialBytes) throws IOException {
    out = new PositionedOutput(file);
    out.write(ParquetFileWriter.MAGIC);
    pages = new ColumnPages(out, maxTrialBytes);
  }

  void writeRowGroup(List<ColumnBuffer> columns, int rows) throws IOException {
    long start = out.position();
    long uncompressedBytes = 0;
    List<ColumnChunk> written = new ArrayList<>();
    for (ColumnBuffer column : columns) {
      ColumnMetaData metadata = pages.write(column);
      uncompressedBytes += metadata.getTotal_uncompressed_size();
      written.add(new ColumnChunk(0).setMeta_data(metadata));
    }
    rowGroups.add(
        new RowGroup(written, uncompressedBytes, rows)
            .setFile_offset(start)
            .setTotal_compressed_size(out.position() - start));
  }

  void writeFooter(MessageType schema, Map<String, String> metadata) throws IOException {
    FileMetaData description = new FileMetaData(schema, new TreeMap<>(metadata), CREATED_BY);
    var footer =
        new ParquetMetadataConverter()
            .toParquetMetadata(
                ParquetFileWriter.CURRENT_VERSION, new ParquetMetadata(description, List.of()))
            .setRow_groups(rowGroups)
            .setNum_rows(rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum());
    long start = out.position();
    Util.writeFileMetaData(footer, out);
    BytesUtils.writeIntLittleEndian(out, Math.toIntExact(out.position() - start));
    out.write(ParquetFileWriter.MAGIC);
  }

  @Override
  public void close() throws IOException {
    pages.close();
    out.close();
  }
}
