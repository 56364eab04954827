package carpool.metadata.security;

import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;

/**
 * Closes a pool's or a node's folder to the machine's other users. That covers all that is in it,
 * whoever wrote it and with whatever permissions: ZooKeeper, Spark, a job, or an earlier version.
 */
public final class PrivateFolders {
  private static final int GROUP_AND_OTHERS = 0077;
  private static final int STICKY = 01000;

  private PrivateFolders() {}

  /**
   * Makes the folder if it is missing, and leaves it to its owner alone.
   *
   * @throws UserError if that is not ours to do
   */
  public static void ensure(Path folder) throws IOException {
    DurableFiles.createFolder(folder);
    int mode = (Integer) Files.getAttribute(folder, "unix:mode");
    if ((mode & GROUP_AND_OTHERS) == 0) {
      return;
    }
    if ((mode & STICKY) != 0 && isShared(folder)) {
      throw new UserError(
          folder
              + " is shared with other users, and Carpool's folders must be private. Name a folder"
              + " inside it.");
    }
    try {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      throw new UserError(
          "other users can read %s, and it cannot be closed to them. Give it to the user who runs Carpool, with chown."
              .formatted(folder),
          e);
    }
  }

  /** Closing such a folder, as root could, would break the rest of the machine. */
  private static boolean isShared(Path folder) throws IOException {
    if (Stream.of("/tmp", "/var/tmp", "/dev/shm")
        .anyMatch(folder.toRealPath().toString()::equals)) {
      return true;
    }
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.toList()) {
        if (!Files.getOwner(entry, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(folder))) {
          return true;
        }
      }
    }
    return false;
  }
}
