package carpool.spark.sort;

import carpool.spark.columnar.BlockDecoder;
import carpool.spark.columnar.CheckedRecords;
import carpool.spark.columnar.PartitionedEncoder;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.stream.IntStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;

/**
 * A run in one of Spark's local folders, encrypted as Spark's own spills are. It is stored in the
 * shuffle's columnar blocks, which take far less disk than compressed rows: see
 * journal/planner-disks.md. It is written once and then read once. Failures are {@link
 * UncheckedIOException}s.
 */
final class SpillFile implements Run, AutoCloseable {
  /** A merge holds one decoded block of each file, which the task's memory does not count. */
  private static final int ROW_BYTES_PER_BLOCK = 512 << 10;

  private final StructType schema;
  private final Path path;
  private long blocksWritten;
  private long blocksRead;
  private int longestBlockBytes;
  private InputStream in;
  private BlockDecoder decoder;
  private UnsafeProjection toUnsafe;
  private Iterator<InternalRow> rows = Collections.emptyIterator();

  SpillFile(StructType rowSchema) {
    StructType stored = new StructType();
    for (StructField field : rowSchema.fields()) {
      stored = stored.add(field.name(), storedAs(field.dataType()));
    }
    schema = stored;
    path = SparkEnv.get().blockManager().diskBlockManager().createTempLocalBlock()._2().toPath();
  }

  /**
   * A type with the same layout in an unsafe row, whose values come back bit for bit. An output
   * must not depend on which rows were spilled, and Spark compares some nested values by their
   * bytes, so those are not taken apart.
   */
  private static DataType storedAs(DataType type) {
    if (type instanceof UserDefinedType<?> userType) {
      return storedAs(userType.sqlType());
    } else if (type instanceof DecimalType) {
      return UnsafeRow.isFixedLength(type) ? DataTypes.LongType : type;
    } else if (type instanceof StringType) {
      return DataTypes.StringType;
    }
    return UnsafeRow.isMutable(type) ? type : DataTypes.BinaryType;
  }

  /** Drains {@code run} into this file, and returns the file's size. */
  long write(Run run) {
    UnsafeRow row = new UnsafeRow(schema.size());
    try (OutputStream file = Files.newOutputStream(path);
        OutputStream out = SparkEnv.get().serializerManager().wrapForEncryption(file);
        var encoder =
            new PartitionedEncoder(
                schema, 1, (any, bytes, offset, length) -> append(out, bytes, offset, length))) {
      long bufferedBytes = 0;
      while (run.next(row)) {
        encoder.add(0, row);
        bufferedBytes += row.getSizeInBytes();
        if (bufferedBytes >= ROW_BYTES_PER_BLOCK) {
          encoder.flush();
          bufferedBytes = 0;
        }
      }
    } catch (IOException e) {
      throw cannotSpill(e);
    }
    return path.toFile().length();
  }

  private void append(OutputStream out, byte[] block, int offset, int length) {
    try {
      out.write(CheckedRecords.frame(blocksWritten++, block, offset, length));
    } catch (IOException e) {
      throw cannotSpill(e);
    }
    longestBlockBytes = Math.max(longestBlockBytes, length);
  }

  private UncheckedIOException cannotSpill(IOException cause) {
    return new UncheckedIOException("Cannot spill a sort to " + path, cause);
  }

  @Override
  public boolean next(UnsafeRow row) {
    if (!rows.hasNext()) {
      if (blocksRead == blocksWritten) {
        return false;
      }
      readBlock();
    }
    UnsafeRow next = toUnsafe.apply(rows.next());
    row.pointTo(next.getBaseObject(), next.getBaseOffset(), next.getSizeInBytes());
    return true;
  }

  private void readBlock() {
    try {
      if (in == null) {
        open();
      }
      byte[] block = CheckedRecords.read(in, blocksRead++, longestBlockBytes);
      rows = decoder.batches(new ByteArrayInputStream(block)).next().rowIterator();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the sort's spill " + path, e);
    }
  }

  private void open() throws IOException {
    InputStream file = new BufferedInputStream(Files.newInputStream(path));
    in = SparkEnv.get().serializerManager().wrapForEncryption(file);
    decoder = new BlockDecoder(schema, IntStream.range(0, schema.size()).toArray());
    toUnsafe = UnsafeProjection.create(schema);
  }

  /** Deletes the file. */
  @Override
  public void close() {
    try (InputStream opened = in;
        BlockDecoder used = decoder) {
      in = null;
      decoder = null;
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete the sort's spill " + path, e);
    }
  }
}
