package carpool.node.store;

import carpool.link.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Hashes scratch files while they grow. By the time a file of gigabytes is complete, most of it has
 * left the page cache, and checking it only then would read all of it from the disk. Thread-safe.
 */
final class ScratchDigests {
  private static final int BUFFER_BYTES = 64 << 10;

  /** The start of one file. */
  static final class Progress {
    private final Digest.Hasher hasher = Digest.hasher();
    private long hashedBytes;

    /** Reads the rest of the file, which may have been moved meanwhile. */
    synchronized boolean matches(Path file, Digest digest) throws IOException {
      readOn(file);
      return hasher.finish().equals(digest);
    }

    private synchronized void readOn(Path file) throws IOException {
      byte[] buffer = new byte[BUFFER_BYTES];
      try (InputStream in = Files.newInputStream(file, LinkOption.NOFOLLOW_LINKS)) {
        in.skipNBytes(hashedBytes);
        for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
          hasher.put(buffer, 0, read);
          hashedBytes += read;
        }
      }
    }
  }

  private final Map<Path, Progress> files = new ConcurrentHashMap<>();

  /** Hashes what has been appended since the last call, and forgets the files that are gone. */
  void advance(Path file) throws IOException {
    files.keySet().removeIf(Files::notExists);
    files.computeIfAbsent(file, any -> new Progress()).readOn(file);
  }

  /** Forgets the file, and gives what has been hashed of it. */
  Progress take(Path file) {
    return Objects.requireNonNullElseGet(files.remove(file), Progress::new);
  }
}
