package carpool.metadata.zookeeper;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.zip.Adler32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the two parts of a record in ZooKeeper's log that its checksum does not cover: the length
 * before it and the marker after it. ZooKeeper takes damage there for the end of the file, and
 * silently drops the records that follow. The checksum tells where the record really ends.
 */
public final class LogFraming {
  private static final Logger LOG = LoggerFactory.getLogger(LogFraming.class);
  private static final int FILE_HEADER_BYTES = 16;
  private static final int RECORD_HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final int MAX_RECORD_BYTES = 4 << 20;
  private static final byte END_MARKER = 'B';

  private LogFraming() {}

  /** Stops at a record that a crash cut short, or whose content is damaged. */
  public static void repair(Path log) throws IOException {
    try (var file = new RandomAccessFile(log.toFile(), "r")) {
      long offset = FILE_HEADER_BYTES;
      while (offset + RECORD_HEADER_BYTES < file.length()) {
        file.seek(offset);
        long checksum = file.readLong();
        int statedLength = file.readInt();
        long start = offset + RECORD_HEADER_BYTES;
        if (checksum == 0) {
          return; // The rest is padding.
        }
        int length = statedLength;
        byte[] bytes = read(file, start, length + 1L);
        if (length <= 0 || bytes.length <= length || checksumOf(bytes, length) != checksum) {
          bytes = read(file, start, MAX_RECORD_BYTES);
          length = findLength(bytes, checksum);
        }
        if (length == 0 || bytes[length] == 0) {
          return;
        }
        if (length != statedLength || bytes[length] != END_MARKER) {
          LOG.warn("repairing the record at byte {} of {}", offset, log);
          writeFraming(log, start, length);
        }
        offset = start + length + 1;
      }
    }
  }

  /** Zero if no end marker follows bytes with that checksum. */
  private static int findLength(byte[] bytes, long checksum) {
    Adler32 running = new Adler32();
    for (int length = 1; length < bytes.length; length++) {
      running.update(bytes[length - 1]);
      if (bytes[length] == END_MARKER && running.getValue() == checksum) {
        return length;
      }
    }
    return 0;
  }

  private static long checksumOf(byte[] bytes, int length) {
    Adler32 checksum = new Adler32();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }

  private static byte[] read(RandomAccessFile file, long offset, long wanted) throws IOException {
    long available = Math.min(MAX_RECORD_BYTES, file.length() - offset);
    byte[] bytes = new byte[(int) Math.max(0, Math.min(wanted, available))];
    file.seek(offset);
    file.readFully(bytes);
    return bytes;
  }

  private static void writeFraming(Path log, long start, int length) throws IOException {
    try (var file = new RandomAccessFile(log.toFile(), "rwd")) {
      file.seek(start - Integer.BYTES);
      file.writeInt(length);
      file.seek(start + length);
      file.writeByte(END_MARKER);
    }
  }
}
