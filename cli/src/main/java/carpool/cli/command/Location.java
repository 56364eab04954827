package carpool.cli.command;

import java.nio.file.Path;
import java.util.Optional;

/** A path as the user gave it: a local one, or the URI of a Hadoop file system. */
public final class Location {
  private Location() {}

  public static boolean isUri(String path) {
    return path.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*:/.*");
  }

  /** Empty for a URI of any other file system than {@code file:}. */
  public static Optional<Path> onThisMachine(String path) {
    String plain = path.replaceFirst("^file:(//(localhost)?)?(?=/)", "");
    return isUri(plain) ? Optional.empty() : Optional.of(Path.of(plain));
  }

  /** A plain path stays local, whatever Hadoop's default file system is. */
  public static String toHadoop(String path) {
    return isUri(path) ? path : "file:" + Path.of(path).toAbsolutePath();
  }
}
