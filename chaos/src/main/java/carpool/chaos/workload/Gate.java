package carpool.chaos.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A job that finds this file stops. For a blackout it makes another, with ".reached" added, and
 * sleeps until it is killed.
 */
public record Gate(Path file) {
  public void close() throws IOException {
    Files.deleteIfExists(Path.of(file + ".reached"));
    Files.writeString(file, "");
  }

  public boolean isReached() {
    return Files.exists(Path.of(file + ".reached"));
  }

  public void open() throws IOException {
    Files.delete(file);
  }
}
