package carpool.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** This command's standard input. */
public final class StandardInput {
  private static final Path DESCRIPTOR = Path.of("/proc/self/fd/0");

  private StandardInput() {}

  /** It reads nothing, because the input may be meant for a later command of the same shell. */
  public static boolean isSurelyEmpty() {
    try {
      return Files.isRegularFile(DESCRIPTOR)
          ? Files.size(DESCRIPTOR) == 0
          : Files.isSameFile(DESCRIPTOR, Path.of("/dev/null"));
    } catch (IOException e) {
      return false;
    }
  }
}
