package carpool.cli.output;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import carpool.cli.host.Folders;
import carpool.metadata.common.DurableFiles;
import carpool.node.client.OutputList;
import com.sun.jna.Function;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Replaces an output by building the whole folder anew, and having the kernel exchange it with the
 * old one. The user's own files are in both, as hard links.
 */
public final class FolderExchange {
  private static final int AT_FDCWD = -100;
  private static final int RENAME_EXCHANGE = 2;
  private static final String OWNERSHIP = "unix:uid,gid,mode";

  private FolderExchange() {}

  /**
   * A mount point cannot be renamed, and a shell that is in the folder would stay in the old one.
   */
  public static boolean isPossible(Path target) {
    Path parent = target.getParent();
    try {
      return parent != null
          && Files.isWritable(parent)
          && Files.isReadable(parent)
          && !Path.of("").toRealPath().startsWith(target)
          && Files.getFileStore(parent).equals(Files.getFileStore(target));
    } catch (IOException unknown) {
      return false;
    }
  }

  /** Returns false, with the target and the draft as they were, where this way does not work. */
  public static boolean tryTo(Replacement replacement, StagingFolder staging) throws IOException {
    Path target = replacement.target();
    Path other = staging.path().resolve("exchanged");
    boolean keepsFolders =
        replacement.kept().stream()
            .anyMatch(
                entry ->
                    Files.isDirectory(target.resolve(entry), NOFOLLOW_LINKS)
                        || !Files.exists(replacement.draft().resolve(entry).getParent()));
    if (keepsFolders || !isPossible(target)) {
      return false;
    }
    if (!build(replacement, other) || !exchange(other, target)) {
      Folders.delete(other);
      return false;
    }
    DurableFiles.sync(target.getParent());
    keepLateFiles(replacement, other);
    return true;
  }

  /** Returns false if the copy cannot have the same files, owner and permissions. */
  private static boolean build(Replacement replacement, Path copy) {
    try {
      for (Path folder : replacement.folders()) {
        Path existing = replacement.target().resolve(folder);
        if (!Files.exists(existing)) {
          Files.createDirectory(copy.resolve(folder));
          continue;
        }
        Files.copy(existing, copy.resolve(folder), StandardCopyOption.COPY_ATTRIBUTES);
        if (!Files.readAttributes(existing, OWNERSHIP)
            .equals(Files.readAttributes(copy.resolve(folder), OWNERSHIP))) {
          return false;
        }
      }
      link(replacement.added(), replacement.draft(), copy);
      link(replacement.kept(), replacement.target(), copy);
      for (Path folder : replacement.folders()) {
        DurableFiles.sync(copy.resolve(folder));
      }
      return true;
    } catch (IOException notHere) {
      return false;
    }
  }

  private static void link(List<Path> files, Path from, Path to) throws IOException {
    for (Path file : files) {
      Files.createLink(to.resolve(file), from.resolve(file));
    }
  }

  /** Java has no call for it. Nor do all file systems: NFS has none. */
  private static boolean exchange(Path one, Path other) {
    try {
      Object[] arguments = {AT_FDCWD, one.toString(), AT_FDCWD, other.toString(), RENAME_EXCHANGE};
      return Function.getFunction(Platform.C_LIBRARY_NAME, "renameat2").invokeInt(arguments) == 0;
    } catch (LinkageError notInThisLibc) {
      return false;
    }
  }

  /**
   * Moves over what another program put into the old folder while the new one was being built. That
   * folder's list is read anew, since another {@code get} may have replaced the output meanwhile.
   */
  private static void keepLateFiles(Replacement replacement, Path old) throws IOException {
    OutputList earlier = Replacement.listIn(old);
    Set<Path> known = new HashSet<>(replacement.removed());
    known.addAll(replacement.kept());
    known.addAll(replacement.added());
    Deque<Path> folders = new ArrayDeque<>(List.of(old));
    while (!folders.isEmpty()) {
      for (Path entry : Folders.list(folders.remove())) {
        Path name = old.relativize(entry);
        Path place = replacement.target().resolve(name);
        String subject = OutputList.subjectOf(name.toString());
        if (Files.isDirectory(entry, NOFOLLOW_LINKS)
            && (earlier.hasFolder(name.toString()) || replacement.folders().contains(name))) {
          folders.add(entry);
        } else if (!known.contains(name)
            && (earlier.isMissing() || !earlier.hasFile(subject))
            && !replacement.added().contains(Path.of(subject))) {
          Files.createDirectories(place.getParent());
          Files.move(entry, place, StandardCopyOption.ATOMIC_MOVE);
        }
      }
    }
  }
}
