package carpool.shuffle.worker.storage;

import java.io.IOException;
import java.nio.file.Path;

/** Reads at any position of any file. */
public interface FileReader {
  /** Reads exactly this many bytes, or throws. */
  void read(Path file, long position, byte[] target, int offset, int length) throws IOException;

  default ByteSource in(Path file) {
    return (position, target, offset, length) -> read(file, position, target, offset, length);
  }
}
