package carpool.cli.output;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import carpool.cli.host.Folders;
import carpool.pool.ApplicationSpec;
import carpool.pool.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What changes when a draft replaces the output in a folder that exists. The lists hold paths
 * relative to the draft and the target.
 *
 * @param folders the draft's, each before those in it. The first is the empty path. A program that
 *     wrote several times has one for each write.
 * @param added the draft's files
 * @param removed the earlier output's files in those folders
 * @param kept the user's own entries in those folders
 */
public record Replacement(
    Path draft,
    Path target,
    List<Path> folders,
    List<Path> added,
    List<Path> removed,
    List<Path> kept) {

  /**
   * Only looks.
   *
   * @throws UserError if something of the user's is in the way
   */
  public static Replacement of(Path draft, Path target) throws IOException {
    var replacement =
        new Replacement(
            draft,
            target,
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    replacement.compare(Path.of(""));
    return replacement;
  }

  private void compare(Path folder) throws IOException {
    folders.add(folder);
    Path existing = target.resolve(folder);
    if (Files.isSymbolicLink(existing)) {
      throw new UserError(
          "%s is a link, and the output has a folder of that name. Writing through it would replace files in %s. Remove the link, or name another folder."
              .formatted(existing, Files.readSymbolicLink(existing)));
    }
    if (Files.exists(existing)) {
      if (!Files.isDirectory(existing)) {
        throw inTheWay(existing);
      }
      for (Path entry : Folders.list(existing)) {
        sortExisting(target.relativize(entry));
      }
    }
    for (Path entry : Folders.list(draft.resolve(folder))) {
      if (Files.isDirectory(entry)) {
        compare(draft.relativize(entry));
      } else {
        added.add(draft.relativize(entry));
      }
    }
  }

  private void sortExisting(Path entry) {
    boolean isFolder = Files.isDirectory(target.resolve(entry), NOFOLLOW_LINKS);
    if (Files.isRegularFile(draft.resolve(entry))) {
      if (isFolder) {
        throw inTheWay(target.resolve(entry));
      }
      removed.add(entry);
    } else if (!Files.isDirectory(draft.resolve(entry))) {
      (isOutput(entry) && !isFolder ? removed : kept).add(entry);
    }
  }

  static boolean isOutput(Path file) {
    String name = file.getFileName().toString();
    return name.startsWith("part-") || name.equals(ApplicationSpec.PRINTED);
  }

  private static UserError inTheWay(Path entry) {
    return new UserError(
        entry
            + " is in the way of the output's entry of that name. Move it, or name another folder.");
  }
}
