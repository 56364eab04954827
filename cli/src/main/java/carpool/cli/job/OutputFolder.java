package carpool.cli.job;

import carpool.cli.host.Folders;
import carpool.node.PackedText;
import carpool.pool.ApplicationSpec;
import carpool.pool.UserError;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/**
 * A folder that gets all of a job's part files or none. They are written to a hidden draft, and
 * {@link #publish} puts them in place of any earlier parts. The user's other files there stay.
 */
public final class OutputFolder implements Closeable {
  private static final String PART_PREFIX = "part-";

  private final Path target;
  private final Path draft;
  private final Thread onInterrupt = new Thread(this::discardQuietly);

  public OutputFolder(Path folder) throws IOException {
    target = folder.toAbsolutePath().normalize();
    Path existing = target;
    while (!Files.exists(existing)) {
      existing = existing.getParent();
    }
    if (!Files.isDirectory(existing)) {
      throw new UserError(existing + " is a file. Name a folder for the output.");
    }
    // As near the target as exists, so that renaming stays within one file system.
    draft = Files.createDirectory(existing.resolve(".carpool-" + UUID.randomUUID()));
    Runtime.getRuntime().addShutdownHook(onInterrupt);
  }

  /** Where to write the parts. */
  public Path draft() {
    return draft;
  }

  public void publish() throws IOException {
    for (Path part : Folders.list(draft)) {
      unpackIfText(part);
    }
    if (!Files.exists(target)) {
      Files.createDirectories(target.getParent());
      Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
      return;
    }
    replaceParts(draft, target);
  }

  /** A program that wrote several times has a folder for each. */
  private static void replaceParts(Path from, Path to) throws IOException {
    for (Path earlier : Folders.list(Files.createDirectories(to))) {
      String name = earlier.getFileName().toString();
      if (name.startsWith(PART_PREFIX) || name.equals(ApplicationSpec.PRINTED)) {
        Files.delete(earlier);
      }
    }
    for (Path part : Folders.list(from)) {
      if (Files.isDirectory(part)) {
        replaceParts(part, to.resolve(part.getFileName()));
      } else {
        Files.move(part, to.resolve(part.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      }
    }
  }

  @Override
  public void close() throws IOException {
    Folders.delete(draft);
  }

  private static void unpackIfText(Path part) throws IOException {
    if (PackedText.isPacked(part)) {
      try (InputStream text = PackedText.open(part)) {
        Files.copy(text, part.resolveSibling(PackedText.plainName(part.getFileName().toString())));
      }
      Files.delete(part);
    }
  }

  private void discardQuietly() {
    try {
      close();
    } catch (IOException stillBeingWritten) {
      System.err.println("carpool: could not delete " + draft);
    }
  }
}
