package carpool.metadata.jobs;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * An archive that is unpacked among a job's files. It is shipped in parts, whose names say so:
 * {@code env.tar.gz#environment#0}, {@code env.tar.gz#environment#1} and so on.
 *
 * @param file its own name, whose ending gives the format
 * @param folder the name of the folder that it becomes
 */
public record ShippedArchive(String file, String folder) {
  public static final String FORMATS = ".tar.gz, .tgz, .tar, .zip or .jar";

  private static final String FILE = "[^/#]*\\.(?i:tar\\.gz|tgz|tar|zip|jar)";
  private static final Pattern PART = Pattern.compile("(" + FILE + ")#(?!\\.\\.?#)([^/#]+)#\\d+");

  public static boolean hasKnownFormat(String file) {
    return file.matches(FILE);
  }

  /** The archive that a shipped file is a part of, if any. */
  public static Optional<ShippedArchive> ofPart(String name) {
    return Optional.of(PART.matcher(name))
        .filter(it -> it.matches())
        .map(it -> new ShippedArchive(it.group(1), it.group(2)));
  }

  public String nameOfPart(int index) {
    return file + "#" + folder + "#" + index;
  }
}
