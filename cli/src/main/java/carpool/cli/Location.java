package carpool.cli;

import java.nio.file.Path;

/** A path as the user gave it: a local one, or the URI of a Hadoop file system. */
final class Location {
  private Location() {}

  static boolean isUri(String path) {
    return path.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*:/.*");
  }

  /** A plain path stays local, whatever Hadoop's default file system is. */
  static String toHadoop(String path) {
    return isUri(path) ? path : "file:" + Path.of(path).toAbsolutePath();
  }
}
