package carpool.cli.output;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import carpool.cli.host.Folders;
import carpool.link.Digest;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The hidden folder in which one command prepares an output. It holds a file lock for as long as
 * that command lives, so a later command for the same target can delete what a killed one left.
 */
public final class StagingFolder implements Closeable {
  /** The first by name, so that it is the last to be deleted. */
  static final String LOCK = ".lock";

  static final String DRAFT = "new";

  private final Path path;
  private final FileChannel lock;

  /**
   * @param parent must be in the target's file system, so that files can be renamed into it
   */
  public StagingFolder(Path parent, Path target) throws IOException {
    String digest = Digest.of(target.toString().getBytes(StandardCharsets.UTF_8)).hex();
    String prefix = ".carpool-" + digest.substring(0, 12) + "-";
    path = Files.createDirectory(parent.resolve(prefix + UUID.randomUUID()));
    lock = FileChannel.open(path.resolve(LOCK), CREATE_NEW, WRITE);
    try {
      lock.lock();
    } catch (IOException noLocksHere) {
      // Then no other command can lock it either, and so none takes it for abandoned.
    }
    Files.createDirectory(draft());
    deleteAbandoned(parent, prefix);
  }

  /** Where the new files are written. */
  public Path draft() {
    return path.resolve(DRAFT);
  }

  Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      Folders.delete(path);
    }
  }

  private void deleteAbandoned(Path parent, String prefix) throws IOException {
    for (Path other : Folders.list(parent)) {
      if (other.getFileName().toString().startsWith(prefix) && !other.equals(path)) {
        try (var otherLock = FileChannel.open(other.resolve(LOCK), WRITE, NOFOLLOW_LINKS)) {
          // Its command takes the lock before it makes anything else in there.
          if (Folders.list(other).size() > 1
              && Files.getOwner(other, NOFOLLOW_LINKS).equals(Files.getOwner(path))
              && otherLock.tryLock() != null) {
            Folders.delete(other);
          }
        } catch (IOException | UncheckedIOException | OverlappingFileLockException inUse) {
          // It is another command's to delete.
        }
      }
    }
  }
}
