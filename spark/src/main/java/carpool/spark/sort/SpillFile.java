package carpool.spark.sort;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.storage.BlockId;

/**
 * A run in one of Spark's local folders, compressed and encrypted as Spark's own spills are. It is
 * written once and then read once. Failures are {@link UncheckedIOException}s.
 */
final class SpillFile implements Run, AutoCloseable {
  private static final int BUFFER_BYTES = 32 << 10;

  private final BlockId block;
  private final Path path;
  private long rowsLeft;
  private int longestRowBytes;
  private DataInputStream in;
  private byte[] rowBytes;

  SpillFile() {
    var blockAndFile = SparkEnv.get().blockManager().diskBlockManager().createTempLocalBlock();
    block = blockAndFile._1();
    path = blockAndFile._2().toPath();
  }

  /** Drains {@code run} into this file, and returns the file's size. */
  long write(Run run, int fields) {
    UnsafeRow row = new UnsafeRow(fields);
    byte[] copyBuffer = new byte[BUFFER_BYTES];
    try (OutputStream file = new BufferedOutputStream(Files.newOutputStream(path), BUFFER_BYTES);
        OutputStream wrapped = SparkEnv.get().serializerManager().wrapStream(block, file);
        var out = new DataOutputStream(new BufferedOutputStream(wrapped, BUFFER_BYTES))) {
      while (run.next(row)) {
        out.writeInt(row.getSizeInBytes());
        row.writeToStream(out, copyBuffer);
        longestRowBytes = Math.max(longestRowBytes, row.getSizeInBytes());
        rowsLeft++;
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot spill a sort to " + path, e);
    }
    return path.toFile().length();
  }

  @Override
  public boolean next(UnsafeRow row) {
    if (rowsLeft == 0) {
      return false;
    }
    try {
      if (in == null) {
        open();
      }
      int length = in.readInt();
      if (length < 0 || length > longestRowBytes || length % Long.BYTES != 0) {
        throw new IOException("No row of " + length + " bytes was written");
      }
      in.readFully(rowBytes, 0, length);
      row.pointTo(rowBytes, length);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the sort's spill " + path, e);
    }
    rowsLeft--;
    return true;
  }

  private void open() throws IOException {
    InputStream file = new BufferedInputStream(Files.newInputStream(path), BUFFER_BYTES);
    InputStream unwrapped = SparkEnv.get().serializerManager().wrapStream(block, file);
    in = new DataInputStream(new BufferedInputStream(unwrapped, BUFFER_BYTES));
    rowBytes = new byte[longestRowBytes];
  }

  /** Deletes the file. */
  @Override
  public void close() {
    try (InputStream opened = in) {
      in = null;
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete the sort's spill " + path, e);
    }
  }
}
