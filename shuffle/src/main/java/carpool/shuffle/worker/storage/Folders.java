package carpool.shuffle.worker.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What {@link Files} lacks for folders. */
public final class Folders {
  private Folders() {}

  /** In name order. The {@code lost+found} of a mount point is not ours, and is left out. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.filter(entry -> !entry.endsWith("lost+found")).sorted().toList();
    }
  }

  /** Deletes a file or a whole folder, if it is there. Links are not followed. */
  public static void delete(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path entry : list(path)) {
        delete(entry);
      }
    }
    Files.deleteIfExists(path);
  }

  /** Makes the folder and its parents, unless it is there or is a link to a folder. */
  public static Path create(Path folder) throws IOException {
    return Files.isDirectory(folder) ? folder : Files.createDirectories(folder);
  }

  /** Leaves the folder present and empty. */
  public static void empty(Path folder) throws IOException {
    for (Path entry : list(create(folder))) {
      delete(entry);
    }
  }
}
