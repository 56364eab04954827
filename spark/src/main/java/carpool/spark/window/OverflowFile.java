package carpool.spark.window;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.storage.BlockId;

/**
 * The rows of a large window partition, in one of Spark's local folders. They are all added first,
 * and then read in order by any number of readers. Failures are {@link UncheckedIOException}s. The
 * rows pass through Spark's codec, which verifies them: see {@code CheckedCodec}.
 *
 * <p>It takes none of the task's memory. Spark's own buffer does, and cannot give it back while it
 * is being read, so a second window over the same partition could find none left.
 */
final class OverflowFile {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int ROWS_BETWEEN_KILL_CHECKS = 1 << 14;

  private final int fields;
  private final BlockId block;
  private final Path path;
  private final List<Closeable> streams = new ArrayList<>();
  private final byte[] copyBuffer = new byte[BUFFER_BYTES];
  private final DataOutputStream out;
  private int longestRowBytes;
  private long rowsMoved;

  OverflowFile(int fields) {
    this.fields = fields;
    var blockAndFile = SparkEnv.get().blockManager().diskBlockManager().createTempLocalBlock();
    block = blockAndFile._1();
    path = blockAndFile._2().toPath();
    try {
      OutputStream file = new BufferedOutputStream(Files.newOutputStream(path), BUFFER_BYTES);
      OutputStream wrapped = SparkEnv.get().serializerManager().wrapStream(block, file);
      out = new DataOutputStream(new BufferedOutputStream(wrapped, BUFFER_BYTES));
    } catch (IOException e) {
      throw failure("create", e);
    }
    streams.add(out);
  }

  void add(UnsafeRow row) {
    stopIfKilled();
    try {
      out.writeInt(row.getSizeInBytes());
      row.writeToStream(out, copyBuffer);
    } catch (IOException e) {
      throw failure("write", e);
    }
    longestRowBytes = Math.max(longestRowBytes, row.getSizeInBytes());
  }

  /** Starts at the first row. No row may be added afterwards. */
  Reader newReader() {
    try {
      if (streams.remove(out)) {
        out.close();
        TaskContext.get().taskMetrics().incDiskBytesSpilled(Files.size(path));
      }
      InputStream file = new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES);
      InputStream unwrapped = SparkEnv.get().serializerManager().wrapStream(block, file);
      streams.add(unwrapped);
      return new Reader(new DataInputStream(new BufferedInputStream(unwrapped, BUFFER_BYTES)));
    } catch (IOException e) {
      throw failure("open", e);
    }
  }

  /** Closes the readers too. */
  void delete() {
    try {
      Files.deleteIfExists(path);
      for (Closeable stream : streams) {
        stream.close();
      }
    } catch (IOException e) {
      throw failure("delete", e);
    }
  }

  /** A task can spend hours on one partition, without the scan that would notice a kill. */
  private void stopIfKilled() {
    if (++rowsMoved % ROWS_BETWEEN_KILL_CHECKS == 0) {
      TaskContext.get().killTaskIfInterrupted();
    }
  }

  private UncheckedIOException failure(String verb, IOException cause) {
    return new UncheckedIOException("Cannot " + verb + " the window's spill " + path, cause);
  }

  final class Reader {
    private final DataInputStream in;
    private final byte[] rowBytes = new byte[longestRowBytes];
    private final UnsafeRow row = new UnsafeRow(fields);

    private Reader(DataInputStream in) {
      this.in = in;
    }

    /** The row is valid until the next call. */
    UnsafeRow next() {
      stopIfKilled();
      try {
        int length = in.readInt();
        if (length < 0 || length > rowBytes.length || length % Long.BYTES != 0) {
          throw new IOException("No row of " + length + " bytes was written");
        }
        in.readFully(rowBytes, 0, length);
        row.pointTo(rowBytes, length);
        return row;
      } catch (IOException e) {
        throw failure("read", e);
      }
    }
  }
}
