package carpool.cli.output;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import carpool.cli.host.Folders;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.UserError;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Replaces an output inside its folder, where {@link FolderExchange} cannot replace the folder.
 *
 * <p>Every name of the old or the new output briefly becomes a symbolic link that leads through one
 * link, {@code current}. A single rename turns that from the old files to the new, and then the
 * names become plain files again. So at any moment the files that can be opened are one whole
 * output. If the process is killed, the next command finishes the last step.
 */
public final class LinkSwitch {
  private static final String FOLDER = ".carpool-switch";
  private static final String OLD = "old";

  private final Path target;
  private final Path work;
  private final Path current;

  private LinkSwitch(Path target) {
    this.target = target;
    work = target.resolve(FOLDER);
    current = work.resolve("current");
  }

  public static void apply(Replacement replacement, StagingFolder staging) throws IOException {
    prepare(replacement, staging.path());
    var change = new LinkSwitch(replacement.target());
    // The staging folder's lock moves with it. This fails if another command has got there first.
    Files.move(staging.path(), change.work, ATOMIC_MOVE);
    try {
      DurableFiles.sync(change.target);
      for (Path folder : replacement.folders()) {
        DurableFiles.createFolder(change.target.resolve(folder));
      }
      Set<Path> names = change.names();
      for (Path name : names) {
        change.putLink(change.target.resolve(name), change.linkOf(name));
      }
      change.syncFoldersOf(names);
      change.putLink(change.current, Path.of(StagingFolder.DRAFT));
      DurableFiles.sync(change.work);
    } finally {
      change.finish();
    }
  }

  /** Waits for a switch that is under way in the folder, and finishes one that was killed. */
  public static void finishInterrupted(Path target) throws IOException {
    var change = new LinkSwitch(target);
    if (Files.isSymbolicLink(change.work)) {
      throw new UserError(change.work + " is a link that Carpool did not make. Remove it.");
    }
    Path lockFile = change.work.resolve(StagingFolder.LOCK);
    try (var lock = FileChannel.open(lockFile, StandardOpenOption.WRITE, NOFOLLOW_LINKS)) {
      lock.lock();
      change.finish();
    } catch (NoSuchFileException noneOrHalfDeleted) {
      Folders.delete(change.work);
    }
  }

  /**
   * Gives the old files a second name, by which they can be reached once links take their place.
   */
  private static void prepare(Replacement replacement, Path work) throws IOException {
    Path old = Files.createDirectory(work.resolve(OLD));
    Set<Path> folders = new TreeSet<>(Set.of(old));
    for (Path file : replacement.removed()) {
      folders.add(Files.createDirectories(old.resolve(file).getParent()));
    }
    try {
      for (Path file : replacement.removed()) {
        Files.createLink(old.resolve(file), replacement.target().resolve(file));
      }
      Files.createSymbolicLink(work.resolve("current"), Path.of(OLD));
    } catch (IOException e) {
      throw new UserError(
          "the output in %s cannot be replaced in one step, which takes links (%s). Name a folder that does not exist yet."
              .formatted(replacement.target(), e.getMessage()),
          e);
    }
    for (Path folder : folders) {
      DurableFiles.sync(folder);
    }
    DurableFiles.sync(work);
  }

  /**
   * Puts the files that the links lead to in their place. The other links go, and so do the folders
   * that only they were in.
   */
  private void finish() throws IOException {
    Set<Path> names = names();
    for (Path name : names) {
      Path link = target.resolve(name);
      if (isRealFolder(link.getParent())
          && Files.isSymbolicLink(link)
          && Files.readSymbolicLink(link).equals(linkOf(name))) {
        Path file = current.resolve(name);
        if (!Files.exists(file, NOFOLLOW_LINKS)) {
          Files.delete(link);
        } else if (file.getParent().toRealPath().startsWith(work)) {
          Files.move(file, link, ATOMIC_MOVE);
        }
      }
    }
    for (Path folder : foldersOf(names)) {
      if (!folder.equals(target) && isRealFolder(folder) && Folders.list(folder).isEmpty()) {
        Files.delete(folder);
      }
    }
    syncFoldersOf(names);
    Folders.delete(work);
    DurableFiles.sync(target);
  }

  /** Of the old and the new files that are still in the switch's folder. */
  private Set<Path> names() throws IOException {
    Set<Path> names = new TreeSet<>();
    for (Path side : List.of(work.resolve(OLD), work.resolve(StagingFolder.DRAFT))) {
      if (Files.isDirectory(side, NOFOLLOW_LINKS)) {
        try (Stream<Path> tree = Files.walk(side)) {
          tree.filter(path -> !Files.isDirectory(path, NOFOLLOW_LINKS))
              .forEach(file -> names.add(side.relativize(file)));
        }
      }
    }
    return names;
  }

  /** Relative, so that the folder can be moved or copied while it has such links. */
  private Path linkOf(Path name) {
    return target.resolve(name).getParent().relativize(current.resolve(name));
  }

  private void putLink(Path place, Path leadingTo) throws IOException {
    Files.move(Files.createSymbolicLink(work.resolve("link"), leadingTo), place, ATOMIC_MOVE);
  }

  private List<Path> foldersOf(Set<Path> names) {
    return names.stream().map(name -> target.resolve(name).getParent()).distinct().toList();
  }

  private void syncFoldersOf(Set<Path> names) throws IOException {
    for (Path folder : foldersOf(names)) {
      if (isRealFolder(folder)) {
        DurableFiles.sync(folder);
      }
    }
  }

  private static boolean isRealFolder(Path folder) throws IOException {
    return Files.isDirectory(folder) && folder.toRealPath().equals(folder);
  }
}
