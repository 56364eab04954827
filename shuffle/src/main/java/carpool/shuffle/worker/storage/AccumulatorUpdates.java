package carpool.shuffle.worker.storage;

import carpool.link.MalformedException;
import carpool.shuffle.protocol.StoredUpdates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Where a map output's file has what its task wanted a later driver to know, such as the values of
 * accumulators. That is outside the checksum, so replicas may differ in it, and has a digest of its
 * own.
 *
 * @param length 0 if there is none
 */
public record AccumulatorUpdates(long offset, long length) {
  public static final byte[] NONE = {};

  /** A listing's page must fit a message. Longer updates are read apart from it. */
  static final int MAX_LISTED_BYTES = 1 << 20;

  public boolean isLong() {
    return length > MAX_LISTED_BYTES;
  }

  /** Empty if they are damaged, or too long. */
  Optional<byte[]> read(Path file) {
    if (length == 0) {
      return Optional.of(NONE);
    }
    try {
      return isLong() ? Optional.empty() : StoredUpdates.decode(read(file, 0, MAX_LISTED_BYTES));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** A part of their stored form, which is not verified. */
  public byte[] read(Path file, long from, int maxBytes) throws IOException {
    if (from < 0 || from > length) {
      throw new MalformedException("a read beyond a map output's accumulator updates");
    }
    try (OpenFiles files = new OpenFiles()) {
      byte[] stored = new byte[(int) Math.min(maxBytes, length - from)];
      files.read(file, offset + from, stored, 0, stored.length);
      return stored;
    }
  }
}
