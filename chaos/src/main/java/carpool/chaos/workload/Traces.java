package carpool.chaos.workload;

import carpool.chaos.history.Event;
import carpool.cli.host.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * What the tries of a {@link Program} say about themselves, by a way that the pool cannot see. Each
 * makes the empty file {@code ID.started} in {@code tries}, and {@code ID.appended} once its append
 * has returned. An RDD program also saves lines to {@code saved}, each of which is its ID.
 */
record Traces(Path folder) {
  int started() throws IOException {
    return ids(".started").size();
  }

  /** Only those that started since {@link #clear}: an older one may wake from a pause. */
  int appended() throws IOException {
    return (int) ids(".appended").stream().filter(ids(".started")::contains).count();
  }

  void clear() throws IOException {
    for (Path trace : Folders.list(Files.createDirectories(tries()))) {
      Files.delete(trace);
    }
  }

  /** The folder that the program saves, as it is now. */
  Event.Saved saved(String job, long expectedLines) throws IOException {
    Path saved = folder.resolve("saved");
    List<String> lines = new ArrayList<>();
    for (Path file : Files.exists(saved) ? Folders.list(saved) : List.<Path>of()) {
      if (file.getFileName().toString().startsWith("part-")) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    boolean isMarked = Files.exists(saved.resolve("_SUCCESS"));
    return new Event.Saved(
        job, lines.size(), expectedLines, lines.stream().distinct().toList(), isMarked);
  }

  private Path tries() {
    return folder.resolve("tries");
  }

  private List<String> ids(String suffix) throws IOException {
    return Folders.list(tries()).stream()
        .map(trace -> trace.getFileName().toString())
        .filter(name -> name.endsWith(suffix))
        .map(name -> name.replace(suffix, ""))
        .toList();
  }
}
