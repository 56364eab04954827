package carpool.shuffle.worker.storage;

import carpool.link.Digest;
import java.io.IOException;

/** A file or a buffer that can be read at any position. */
interface ByteSource {
  int DIGEST_STEP_BYTES = 128 << 10;

  /** Reads exactly this many bytes, or throws. */
  void read(long position, byte[] target, int offset, int length) throws IOException;

  default Digest digest(long position, long length) throws IOException {
    byte[] buffer = new byte[(int) Math.min(length, DIGEST_STEP_BYTES)];
    Digest.Hasher hasher = Digest.hasher();
    for (long done = 0; done < length; done += buffer.length) {
      int count = (int) Math.min(buffer.length, length - done);
      read(position + done, buffer, 0, count);
      hasher.put(buffer, 0, count);
    }
    return hasher.finish();
  }
}
