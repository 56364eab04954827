package carpool.cli.submit;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import carpool.cli.command.Child;
import carpool.cli.command.Location;
import carpool.cli.host.Folders;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ShippedArchive;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Turns Spark's names of files into local files that have the names under which they are shipped.
 * What it had to fetch, link or cut up lasts until it is closed.
 */
public final class StagedFiles implements Closeable {
  /** Stands for the jars of {@code --packages}, here and in FetchMain. */
  static final String PACKAGES = "packages:/";

  private static final String FETCH_MAIN = "carpool.spark.submit.FetchMain";

  /** Each process that unpacks an archive holds one part in its heap at a time. */
  private static final long PART_BYTES = 32L << 20;

  private final Path temp = Files.createTempDirectory("carpool-submit");
  private final Map<String, List<Path>> fetched = new HashMap<>();

  public StagedFiles() throws IOException {}

  /** Has Spark's own code fetch those that are not plain local files. Only they cost a JVM. */
  void fetch(List<String> names, Map<String, String> settings)
      throws IOException, InterruptedException {
    List<String> sources =
        names.stream()
            .map(StagedFiles::sourceOf)
            .filter(it -> local(it).isEmpty())
            .distinct()
            .toList();
    if (sources.isEmpty()) {
      return;
    }
    List<String> arguments = new ArrayList<>(List.of(temp.toString()));
    settings.forEach((key, value) -> arguments.add(key + "=" + value));
    arguments.add("--");
    sources.forEach(source -> arguments.add(withoutLocalScheme(source)));
    if (Child.runWithHadoop(FETCH_MAIN, arguments) != 0) {
      throw new UserError("nothing was submitted.");
    }
    for (int i = 0; i < sources.size(); i++) {
      List<String> found = Files.readAllLines(temp.resolve(i + ".list"));
      fetched.put(sources.get(i), found.stream().map(Path::of).toList());
    }
  }

  /** In the order given, each once. */
  List<Path> files(List<String> names) throws IOException {
    var files = new LinkedHashSet<Path>();
    for (String name : new LinkedHashSet<>(names)) {
      for (Path file : matchesOf(name)) {
        Optional<String> alias = aliasOf(name).filter(it -> !file.endsWith(it));
        files.add(alias.isEmpty() ? file : Files.createSymbolicLink(newFile(alias.get()), file));
      }
    }
    return List.copyOf(files);
  }

  /** The parts of these archives. As in Spark, one without #NAME is unpacked under its own. */
  List<Path> archives(List<String> names) throws IOException {
    List<Path> parts = new ArrayList<>();
    Map<String, Path> byFolder = new HashMap<>();
    for (String name : names) {
      for (Path file : matchesOf(name)) {
        String own = file.getFileName().toString();
        if (!ShippedArchive.hasKnownFormat(own) || !Files.isRegularFile(file)) {
          throw new UserError(
              "cannot unpack %s: an archive is a %s file.".formatted(name, ShippedArchive.FORMATS));
        }
        var archive = new ShippedArchive(own, aliasOf(name).orElse(own));
        Path other = byFolder.put(archive.folder(), file);
        if (other == null) {
          parts.addAll(partsOf(file, archive));
        } else if (!other.equals(file)) {
          throw new UserError(
              other + " and " + file + " would have one name. Give either another with #NAME.");
        }
      }
    }
    return parts;
  }

  private List<Path> partsOf(Path file, ShippedArchive archive) throws IOException {
    List<Path> parts = new ArrayList<>();
    try (var in = FileChannel.open(file)) {
      for (long at = 0, size = in.size(); at < size || parts.isEmpty(); ) {
        Path part = newFile(archive.nameOfPart(parts.size()));
        try (var out = FileChannel.open(part, CREATE_NEW, WRITE)) {
          for (long end = Math.min(size, at + PART_BYTES); at < end; ) {
            long copied = in.transferTo(at, end - at, out);
            if (copied == 0) {
              throw new UserError(file + " changed while it was shipped. Run this again.");
            }
            at += copied;
          }
        }
        parts.add(part);
      }
    }
    return parts;
  }

  private List<Path> matchesOf(String name) {
    String source = sourceOf(name);
    List<Path> matches = local(source).map(List::of).orElseGet(() -> fetched.get(source));
    if (!matches.stream().allMatch(Files::exists)) {
      throw new UserError("cannot ship " + source + ": it does not exist on this machine.");
    }
    if (matches.size() > 1 && aliasOf(name).isPresent()) {
      throw new UserError(name + " matches several files, which cannot all have that name.");
    }
    return matches;
  }

  private Path newFile(String name) throws IOException {
    return Files.createTempDirectory(temp, "").resolve(name);
  }

  /** Empty for a pattern too. */
  private static Optional<Path> local(String source) {
    return Location.onThisMachine(withoutLocalScheme(source))
        .filter(path -> Files.exists(path) || !source.matches(".*[*?\\[{%].*"))
        .map(path -> path.toAbsolutePath().normalize());
  }

  /** Spark expects such a file on every node. The pool ships this machine's. */
  private static String withoutLocalScheme(String source) {
    return source.replaceFirst("^local:", "file:");
  }

  private static String sourceOf(String name) {
    return name.split("#", 2)[0];
  }

  static Optional<String> aliasOf(String name) {
    Optional<String> alias =
        Optional.of(name.split("#", 2)).filter(it -> it.length == 2).map(it -> it[1]);
    if (alias.filter(it -> it.matches("\\.{0,2}|.*[/#].*")).isPresent()) {
      throw new UserError("in " + name + ", what follows # must be a plain name.");
    }
    return alias;
  }

  @Override
  public synchronized void close() {
    try {
      if (Files.exists(temp)) {
        Folders.delete(temp);
      }
    } catch (IOException | UncheckedIOException e) {
      System.err.println("carpool: could not delete " + temp);
    }
  }
}
