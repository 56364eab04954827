package carpool.node.process;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * A log of bounded size: when full it becomes {@code NAME.1} and starts again. Thread-safe. It
 * never fails, because a full disk must not stop whoever is logging.
 */
public final class LogFile extends OutputStream {
  public static final long LIMIT_BYTES = 8 << 20;

  private final Path path;
  private OutputStream out;
  private long bytes;

  public LogFile(Path path) {
    this.path = path;
  }

  @Override
  public void write(int b) {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] source, int offset, int length) {
    try {
      if (bytes >= LIMIT_BYTES) {
        close();
        Path older = path.resolveSibling(path.getFileName() + ".1");
        Files.move(path, older, StandardCopyOption.REPLACE_EXISTING);
      }
      if (out == null) {
        Files.createDirectories(path.getParent());
        out = new FileOutputStream(path.toFile(), true);
        bytes = Files.size(path);
      }
      out.write(source, offset, length);
      bytes += length;
    } catch (IOException e) {
      close(); // These bytes are lost. The next write opens the file afresh.
    }
  }

  @Override
  public synchronized void close() {
    try (OutputStream closing = out) {
      out = null;
      bytes = 0;
    } catch (IOException e) {
      // Nothing was buffered, and there is nowhere to report this.
    }
  }
}
