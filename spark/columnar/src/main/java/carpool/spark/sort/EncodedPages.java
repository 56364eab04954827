package carpool.spark.sort;

import carpool.spark.columnar.BlockDecoder;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Pages in the shuffle's columnar blocks, which take a fraction of their memory. The blocks are all
 * in memory, or all in a file in one of Spark's local folders, which is encrypted as Spark's own
 * spills are. Pages are {@linkplain #add added} first, and read after {@link #finish}. They can be
 * moved to disk at any time. Failures are {@link UncheckedIOException}s. See
 * journal/planner-disks.md.
 */
public final class EncodedPages implements AutoCloseable {
  /** A merge holds one decoded block of each input, which the task's memory does not count. */
  private static final int ROW_BYTES_PER_BLOCK = 512 << 10;

  private final StructType schema;
  private final TaskContext task;
  private final long maxMemoryBytes;
  private final Queue<byte[]> blocksInMemory = new ArrayDeque<>();
  private long memoryBytes;

  /** Null while the blocks are in memory. */
  private Path path;

  private OutputStream out;
  private long blocksInFile;
  private int longestBlockBytes;

  /** Null once all pages are added. */
  private PartitionedEncoder encoder;

  private final UnsafeProjection toUnsafe;
  private long unflushedBytes;
  private final List<Reader> readers = new ArrayList<>();

  /**
   * @param maxMemoryBytes the blocks go to disk if they outgrow this
   */
  public EncodedPages(StructType pageSchema, TaskContext task, long maxMemoryBytes) {
    StructType stored = new StructType();
    for (StructField field : pageSchema.fields()) {
      stored = stored.add("c" + stored.size(), storedAs(field.dataType()));
    }
    this.schema = stored;
    this.task = task;
    this.maxMemoryBytes = maxMemoryBytes;
    toUnsafe = UnsafeProjection.create(schema);
    encoder = new PartitionedEncoder(schema, 1, this::addBlock);
  }

  /**
   * A type that a page holds in the same way, and whose values come back bit for bit. An output
   * must not depend on which rows were spilled, and Spark compares some nested values by their
   * bytes, so those are not taken apart.
   */
  private static DataType storedAs(DataType type) {
    ColumnKind kind = ColumnKind.of(type);
    if (kind == ColumnKind.DOUBLE) {
      return DataTypes.DoubleType;
    }
    return kind.isSpan() ? DataTypes.StringType : DataTypes.LongType;
  }

  public void add(Page page) {
    task.killTaskIfInterrupted();
    PageRow row = new PageRow(schema);
    for (int i = 0; i < page.size; i++) {
      UnsafeRow stored = toUnsafe.apply(row.at(page, i));
      encoder.add(0, stored);
      unflushedBytes += stored.getSizeInBytes();
      if (unflushedBytes >= ROW_BYTES_PER_BLOCK) {
        encoder.flush();
        unflushedBytes = 0;
      }
    }
  }

  private void addBlock(int partition, byte[] bytes, int offset, int length) {
    if (encoder == null) {
      return;
    }
    blocksInMemory.add(Arrays.copyOfRange(bytes, offset, offset + length));
    memoryBytes += length;
    if (path != null || memoryBytes > maxMemoryBytes) {
      appendToFile();
    }
  }

  /** No page may be added afterwards. */
  public void finish() {
    encoder.close();
    encoder = null;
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
        task.taskMetrics().incDiskBytesSpilled(record.length);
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
    return new UncheckedIOException("Cannot spill rows to " + path, cause);
  }

  /**
   * Reads the same rows from the first, though not in the same pages. Blocks in memory are dropped
   * as they are read, so there may be several readers only if none were allowed to stay there.
   */
  public PageSource read() {
    Reader reader = new Reader();
    readers.add(reader);
    return reader;
  }

  private byte[] takeFromMemory() {
    byte[] block = blocksInMemory.remove();
    memoryBytes -= block.length;
    return block;
  }

  private final class Reader implements PageSource {
    private final BlockDecoder decoder =
        new BlockDecoder(schema, IntStream.range(0, schema.size()).toArray());
    private InputStream in;
    private long blocksReadFromFile;
    private PageSource ofBlock = EMPTY;

    @Override
    public Page next() {
      Page page = ofBlock.next();
      if (page != null || blocksInMemory.isEmpty() && blocksReadFromFile == blocksInFile) {
        return page;
      }
      task.killTaskIfInterrupted();
      byte[] block = path == null ? takeFromMemory() : readFromFile();
      ofBlock = Batches.toPages(schema, decoder.batches(new ByteArrayInputStream(block)));
      return ofBlock.next();
    }

    private byte[] readFromFile() {
      try {
        if (in == null) {
          InputStream file = new BufferedInputStream(Files.newInputStream(path));
          in = SparkEnv.get().serializerManager().wrapForEncryption(file);
        }
        return CheckedRecords.read(in, blocksReadFromFile++, longestBlockBytes);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot read the spill " + path, e);
      }
    }

    void close() throws IOException {
      decoder.close();
      if (in != null) {
        in.close();
      }
    }
  }

  /** None of them may be used afterwards. */
  public void closeReaders() {
    try {
      for (Reader reader : readers) {
        reader.close();
      }
      readers.clear();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close the spill " + path, e);
    }
  }

  /** Drops the blocks, wherever they are, and closes the readers. */
  @Override
  public void close() {
    blocksInMemory.clear();
    memoryBytes = 0;
    try (PartitionedEncoder unfinished = encoder;
        OutputStream writing = out) {
      encoder = null;
      out = null;
      if (path != null) {
        Files.deleteIfExists(path);
      }
      closeReaders();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete the spill " + path, e);
    }
  }
}
