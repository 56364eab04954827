package carpool.system.lake;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What a program's task has left running, and has listed in a folder's file {@code pids}. */
final class Leftovers {
  private Leftovers() {}

  /** A zombie, which has no command, does not count. */
  static List<ProcessHandle> stillRunning(Path folder) {
    try {
      return Stream.of(Files.readString(folder.resolve("pids")).strip().split(" "))
          .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
          .filter(process -> process.info().command().isPresent())
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
