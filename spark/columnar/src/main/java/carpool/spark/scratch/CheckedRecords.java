package carpool.spark.scratch;

import carpool.link.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Frames the records of a temporary file, so that a reader gets none that the disk has changed.
 *
 * <pre>
 * record = length:i32 checksum:i64 bytes
 * </pre>
 *
 * <p>The checksum also covers a <em>place</em>, which is any number that the writer and the reader
 * both know and that differs between records. So a record in the wrong place is refused too.
 */
public final class CheckedRecords {
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

  private CheckedRecords() {}

  public static byte[] frame(long place, byte[] bytes, int offset, int length) {
    return ByteBuffer.allocate(HEADER_BYTES + length)
        .putInt(length)
        .putLong(checksum(place, bytes, offset, length))
        .put(bytes, offset, length)
        .array();
  }

  /**
   * The next record's bytes.
   *
   * @param maxBytes no record that was written is longer
   */
  public static byte[] read(InputStream in, long place, int maxBytes) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(readFully(in, HEADER_BYTES));
    int length = header.getInt();
    if (length < 0 || length > maxBytes) {
      throw new DamagedFileException("no record of " + length + " bytes was written");
    }
    byte[] bytes = readFully(in, length);
    if (header.getLong() != checksum(place, bytes, 0, length)) {
      throw new DamagedFileException("a record's bytes have changed");
    }
    return bytes;
  }

  private static byte[] readFully(InputStream in, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (in.readNBytes(bytes, 0, length) < length) {
      throw new DamagedFileException("it ends early");
    }
    return bytes;
  }

  private static long checksum(long place, byte[] bytes, int offset, int length) {
    return Digest.of(bytes, offset, length).low() ^ place;
  }
}
