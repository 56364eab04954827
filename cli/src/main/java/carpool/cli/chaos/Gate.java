package carpool.cli.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A job that finds this file stops. For a blackout it makes another, with ".reached" added, and
 * sleeps until it is killed.
 */
record Gate(Path file) {
  void close() throws IOException {
    Files.deleteIfExists(Path.of(file + ".reached"));
    Files.writeString(file, "");
  }

  boolean isReached() {
    return Files.exists(Path.of(file + ".reached"));
  }

  void open() throws IOException {
    Files.delete(file);
  }
}
