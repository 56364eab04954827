package carpool.metadata.zookeeper;

import carpool.metadata.common.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * Notes, beside a lone ZooKeeper server's log, how far that log goes, because a log that has lost
 * its end looks like a shorter one. The note is synced after the log and before the server
 * acknowledges the write.
 */
public record LogEnd(Path file) {
  /** The zxid, and its complement as a check. */
  private static final int BYTES = 2 * Long.BYTES;

  public void write(long zxid) throws IOException {
    byte[] bytes = ByteBuffer.allocate(BYTES).putLong(zxid).putLong(~zxid).array();
    DurableFiles.overwrite(file, bytes);
  }

  /**
   * @throws IOException if the log once went further than this
   */
  public void requireReachedBy(long zxid) throws IOException {
    long noted = read().orElse(0);
    if (zxid < noted) {
      throw new IOException(
          "the log ends at transaction 0x%x, but went to 0x%x. To go on without those writes, delete %s"
              .formatted(zxid, noted, file));
    }
  }

  private OptionalLong read() throws IOException {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      boolean isSound = bytes.limit() == BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES);
      return isSound ? OptionalLong.of(bytes.getLong(0)) : OptionalLong.empty();
    } catch (NoSuchFileException none) {
      return OptionalLong.empty();
    }
  }
}
