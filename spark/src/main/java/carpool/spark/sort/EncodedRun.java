package carpool.spark.sort;

import carpool.spark.columnar.BlockDecoder;
import carpool.spark.columnar.BlockSink;
import carpool.spark.columnar.PartitionedEncoder;
import carpool.spark.scratch.CheckedRecords;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.executor.TaskMetrics;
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
 * A run in the shuffle's columnar blocks, which take about a sixth of the rows' memory. The blocks
 * are all in memory, or all in a file in one of Spark's local folders, which is encrypted as
 * Spark's own spills are. It is written once and then read once, and can be moved to disk at any
 * time. Failures are {@link UncheckedIOException}s. See journal/planner-disks.md.
 */
final class EncodedRun implements Run, AutoCloseable {
  /** A merge holds one decoded block of each run, which the task's memory does not count. */
  private static final int ROW_BYTES_PER_BLOCK = 512 << 10;

  private final StructType schema;
  private final TaskMetrics metrics;
  private final Queue<byte[]> blocksInMemory = new ArrayDeque<>();
  private long memoryBytes;

  /** Null while the blocks are in memory. */
  private Path path;

  private OutputStream out;
  private InputStream in;
  private long blocksInFile;
  private long blocksReadFromFile;
  private int longestBlockBytes;

  private BlockDecoder decoder;
  private UnsafeProjection toUnsafe;
  private Iterator<InternalRow> rows = Collections.emptyIterator();

  EncodedRun(StructType rowSchema, TaskMetrics metrics) {
    StructType stored = new StructType();
    for (StructField field : rowSchema.fields()) {
      stored = stored.add(field.name(), storedAs(field.dataType()));
    }
    this.schema = stored;
    this.metrics = metrics;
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

  /** Drains {@code run} into this one, which goes to disk if it outgrows {@code maxMemoryBytes}. */
  void write(Run run, long maxMemoryBytes) {
    UnsafeRow row = new UnsafeRow(schema.size());
    BlockSink sink =
        (partition, bytes, offset, length) -> {
          blocksInMemory.add(Arrays.copyOfRange(bytes, offset, offset + length));
          memoryBytes += length;
          if (path != null || memoryBytes > maxMemoryBytes) {
            appendToFile();
          }
        };
    try (var encoder = new PartitionedEncoder(schema, 1, sink)) {
      long bufferedBytes = 0;
      while (run.next(row)) {
        encoder.add(0, row);
        bufferedBytes += row.getSizeInBytes();
        if (bufferedBytes >= ROW_BYTES_PER_BLOCK) {
          encoder.flush();
          bufferedBytes = 0;
        }
      }
    }
    finishFile();
  }

  /** Of the blocks that have been neither read nor moved to disk. */
  long memoryBytes() {
    return memoryBytes;
  }

  void moveToDisk() {
    if (memoryBytes > 0) {
      appendToFile();
      finishFile();
    }
  }

  private void appendToFile() {
    try {
      if (path == null) {
        path =
            SparkEnv.get().blockManager().diskBlockManager().createTempLocalBlock()._2().toPath();
        out = SparkEnv.get().serializerManager().wrapForEncryption(Files.newOutputStream(path));
      }
      while (!blocksInMemory.isEmpty()) {
        byte[] block = takeFromMemory();
        byte[] record = CheckedRecords.frame(blocksInFile++, block, 0, block.length);
        out.write(record);
        metrics.incDiskBytesSpilled(record.length);
        longestBlockBytes = Math.max(longestBlockBytes, block.length);
      }
    } catch (IOException e) {
      throw cannotSpill(e);
    }
  }

  private void finishFile() {
    try (OutputStream written = out) {
      out = null;
    } catch (IOException e) {
      throw cannotSpill(e);
    }
  }

  private UncheckedIOException cannotSpill(IOException cause) {
    return new UncheckedIOException("Cannot spill a sort to " + path, cause);
  }

  @Override
  public boolean next(UnsafeRow row) {
    if (!rows.hasNext()) {
      if (blocksInMemory.isEmpty() && blocksReadFromFile == blocksInFile) {
        return false;
      }
      decode(path == null ? takeFromMemory() : readFromFile());
    }
    UnsafeRow next = toUnsafe.apply(rows.next());
    row.pointTo(next.getBaseObject(), next.getBaseOffset(), next.getSizeInBytes());
    return true;
  }

  private byte[] takeFromMemory() {
    byte[] block = blocksInMemory.remove();
    memoryBytes -= block.length;
    return block;
  }

  private byte[] readFromFile() {
    try {
      if (in == null) {
        InputStream file = new BufferedInputStream(Files.newInputStream(path));
        in = SparkEnv.get().serializerManager().wrapForEncryption(file);
      }
      return CheckedRecords.read(in, blocksReadFromFile++, longestBlockBytes);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the sort's spill " + path, e);
    }
  }

  private void decode(byte[] block) {
    if (decoder == null) {
      decoder = new BlockDecoder(schema, IntStream.range(0, schema.size()).toArray());
      toUnsafe = UnsafeProjection.create(schema);
    }
    rows = decoder.batches(new ByteArrayInputStream(block)).next().rowIterator();
  }

  /** Drops the blocks, wherever they are. */
  @Override
  public void close() {
    blocksInMemory.clear();
    memoryBytes = 0;
    try (InputStream reading = in;
        OutputStream writing = out;
        BlockDecoder used = decoder) {
      in = null;
      out = null;
      decoder = null;
      if (path != null) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete the sort's spill " + path, e);
    }
  }
}
