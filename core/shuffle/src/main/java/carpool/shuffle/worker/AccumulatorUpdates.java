package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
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
record AccumulatorUpdates(long offset, long length) {
  static final byte[] NONE = {};

  /** A listing's page must fit a message. An output with longer updates is mapped again. */
  static final int MAX_REUSED_BYTES = 1 << 20;

  static byte[] encode(byte[] updates) {
    return updates.length == 0
        ? NONE
        : new WireWriter().digest(Digest.of(updates)).bytes(updates).toBytes();
  }

  /** Empty if it is damaged, or too long. */
  Optional<byte[]> read(Path file) {
    if (length == 0) {
      return Optional.of(NONE);
    }
    if (length > MAX_REUSED_BYTES) {
      return Optional.empty();
    }
    try (OpenFiles files = new OpenFiles()) {
      byte[] stored = new byte[(int) length];
      files.read(file, offset, stored, 0, stored.length);
      WireReader in = new WireReader(stored);
      Digest digest = in.digest();
      return Optional.of(in.bytes()).filter(updates -> Digest.of(updates).equals(digest));
    } catch (IOException | MalformedException e) {
      return Optional.empty();
    }
  }
}
