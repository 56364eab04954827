package carpool.node.program;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The working folder of a program whose node lacks the folder that it was submitted from. It is
 * deleted when the program ends, so a program that leaves files there has not saved them.
 */
public final class SubstituteFolder {
  public static final String EXPLANATION =
      "the program's node lacks the folder that it was submitted from, so its working folder is"
          + " deleted when it ends";

  /** The folders of Python's bytecode, and of the checkpoints that Spark makes for one run. */
  private static final Pattern DISPOSABLE =
      Pattern.compile(".*/(__pycache__|[0-9a-f-]{36}/rdd-[0-9]+)");

  private final Path root;

  /** Lists the files that the job's output has too, each followed by a NUL. */
  private final Path keptList;

  /**
   * @param temp the program's folder for temporary files
   */
  public SubstituteFolder(Path temp) throws IOException {
    root = temp.toRealPath().resolve("working-folder");
    keptList = root.resolveSibling("kept-files");
  }

  /** It is as deep as the original, so that a path that begins with ".." stays within the root. */
  public Path create(String original) throws IOException {
    return Files.createDirectories(at(original));
  }

  public boolean contains(Path path) {
    return path.startsWith(root);
  }

  /** These files are safe elsewhere, so the program may leave them. */
  public void allowToStay(List<Path> files) throws IOException {
    String names = files.stream().map(file -> file + "\0").collect(Collectors.joining());
    Files.writeString(keptList, names, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  /** For when the program has ended. One that asked for a temporary folder may leave anything. */
  public void requireNothingLeft(String original) throws IOException {
    if (original.equals(ApplicationSpec.TEMPORARY_FOLDER) || !Files.exists(root)) {
      return;
    }
    Set<String> kept =
        Files.exists(keptList)
            ? Set.copyOf(List.of(Files.readString(keptList).split("\0")))
            : Set.of();
    List<String> left;
    try (Stream<Path> all = Files.walk(root)) {
      left =
          all.filter(file -> matters(file) && !kept.contains(file.toString()))
              .limit(3)
              .map(file -> at(original).relativize(file).toString())
              .toList();
    }
    if (!left.isEmpty()) {
      throw new UserError(
          "the program's files, such as %s, were not saved: %s. Write them to a file system that all nodes share, or have the program delete them if they are temporary."
              .formatted(String.join(", ", left), EXPLANATION));
    }
  }

  private static boolean matters(Path file) {
    return Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
        && !DISPOSABLE.matcher(file.getParent().toString()).matches();
  }

  private Path at(String original) {
    return root.resolve(original.replaceFirst("^/", "")).normalize();
  }
}
