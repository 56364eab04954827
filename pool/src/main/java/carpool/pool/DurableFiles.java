package carpool.pool;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Small files that survive a power loss. */
final class DurableFiles {
  private DurableFiles() {}

  /** A reader sees the old content or the new, never a mixture. */
  static void replace(Path file, byte[] content) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".new");
    Files.write(temporary, content);
    sync(temporary);
    Files.move(temporary, file, ATOMIC_MOVE);
    sync(file.toAbsolutePath().getParent());
  }

  static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder, READ)) {
      channel.force(true);
    }
  }
}
