package carpool.pool.zookeeper;

import carpool.pool.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Notes, beside a lone keeper's log, how far that log goes. A log that has lost its end looks like
 * a shorter one, and a lone keeper has nobody to ask. The note is synced after the log, so it is
 * never ahead of it.
 */
public record LogEnd(Path file) {
  /** The zxid, and its complement as a check. */
  private static final int BYTES = 2 * Long.BYTES;

  public void write(long zxid) throws IOException {
    byte[] bytes = ByteBuffer.allocate(BYTES).putLong(zxid).putLong(~zxid).array();
    Files.write(file, bytes, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    DurableFiles.sync(file);
  }

  /**
   * @throws IOException if the log once went further than this
   */
  public void requireReachedBy(long zxid) throws IOException {
    long noted = read();
    if (zxid < noted) {
      throw new IOException(
          "the log ends at transaction 0x%x, but went to 0x%x. To go on without those writes, delete %s"
              .formatted(zxid, noted, file));
    }
  }

  private long read() throws IOException {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      boolean isSound = bytes.limit() == BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES);
      return isSound ? bytes.getLong(0) : 0;
    } catch (NoSuchFileException none) {
      return 0;
    }
  }
}
