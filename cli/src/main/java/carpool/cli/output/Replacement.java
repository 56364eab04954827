package carpool.cli.output;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import carpool.cli.host.Folders;
import carpool.metadata.common.UserError;
import carpool.node.client.OutputList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What changes when a draft replaces the output in a folder that exists. The lists hold paths
 * relative to the draft and the target.
 *
 * @param earlier says which of the target's files are an earlier output's
 * @param folders the draft's, each before those in it. The first is the empty path. A program that
 *     wrote several times has one for each write.
 * @param added the draft's files
 * @param removed the earlier output's files, also those in folders that the draft lacks
 * @param kept the user's own entries in any of those folders
 */
public record Replacement(
    Path draft,
    Path target,
    OutputList earlier,
    List<Path> folders,
    List<Path> added,
    List<Path> removed,
    List<Path> kept) {

  /**
   * Only looks.
   *
   * @throws UserError if something of the user's is in the way, or would pass for a part
   */
  public static Replacement of(Path draft, Path target) throws IOException {
    var replacement =
        new Replacement(
            draft,
            target,
            listIn(target),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new ArrayList<>());
    replacement.compare(Path.of(""));
    for (Path file : replacement.removed) {
      Path existing = target.resolve(file);
      if (replacement.earlier.mayBeAnotherTools(
          file.toString(), existing.toFile().length(), () -> Files.newInputStream(existing))) {
        throw replacement.wouldBeMixedIn(file);
      }
    }
    return replacement;
  }

  static OutputList listIn(Path folder) throws IOException {
    Path list = folder.resolve(OutputList.FILE);
    return Files.exists(list) ? OutputList.parse(Files.readAllBytes(list)) : OutputList.MISSING;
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
      if (!Files.isDirectory(existing) || isAnotherOutput(folder)) {
        throw inTheWay(existing);
      }
      sortEntriesOf(folder);
    }
    for (Path entry : Folders.list(draft.resolve(folder))) {
      if (Files.isDirectory(entry)) {
        compare(draft.relativize(entry));
      } else {
        added.add(draft.relativize(entry));
      }
    }
  }

  private void sortEntriesOf(Path folder) throws IOException {
    for (Path existing : Folders.list(target.resolve(folder))) {
      Path entry = target.relativize(existing);
      if (Files.isDirectory(draft.resolve(entry))) {
        continue; // It is compared in its turn.
      }
      if (Files.isDirectory(existing, NOFOLLOW_LINKS)) {
        sortFolder(entry);
      } else {
        sortFile(entry);
      }
    }
  }

  private void sortFile(Path file) {
    String subject = OutputList.subjectOf(file.toString());
    boolean isReplaced = Files.isRegularFile(draft.resolve(subject));
    boolean isChecksum = !subject.equals(file.toString());
    if (earlier.hasFile(subject)
        || isReplaced && (isChecksum || subject.equals(OutputList.SUCCESS))) {
      removed.add(file);
    } else if (isReplaced) {
      throw inTheWay(target.resolve(file));
    } else if (OutputList.looksLikeAPart(file.toString())) {
      throw wouldBeMixedIn(file);
    } else {
      kept.add(file);
    }
  }

  /** One that the draft lacks. */
  private void sortFolder(Path folder) throws IOException {
    if (Files.exists(draft.resolve(folder))) {
      throw inTheWay(target.resolve(folder));
    }
    if (isAnotherOutput(folder)) {
      kept.add(folder);
    } else if (earlier.hasFolder(folder.toString())) {
      sortEntriesOf(folder);
    } else {
      // Without a list, a program's earlier write cannot be told from a copy that the user made.
      if (earlier.isMissing() && Files.isReadable(target.resolve(folder))) {
        for (Path file : Folders.list(target.resolve(folder))) {
          if (earlier.hasFile(target.relativize(file).toString())) {
            throw wouldBeMixedIn(target.relativize(file));
          }
        }
      }
      kept.add(folder);
    }
  }

  /** Whether that subfolder was itself the target of a {@code get}. */
  private boolean isAnotherOutput(Path folder) {
    return !folder.toString().isEmpty()
        && Files.exists(target.resolve(folder).resolve(OutputList.FILE));
  }

  private UserError wouldBeMixedIn(Path file) {
    return new UserError(
        "%s%s would pass for a part of the new output, and nothing shows that Carpool may delete it. Move it away or delete it, or name another folder."
            .formatted(
                Files.isSymbolicLink(target.resolve(file)) ? "the link " : "",
                target.resolve(file)));
  }

  private static UserError inTheWay(Path entry) {
    return new UserError(
        entry
            + " is in the way of the output's entry of that name. Move it, or name another folder.");
  }
}
