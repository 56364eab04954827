package carpool.chaos.testbed;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs the system's tools. */
public final class Shell {
  private Shell() {}

  /** Returns what the script printed. It stops at the first command that fails. */
  public static String run(String script, Object... arguments)
      throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("bash", "-ec", "PATH=$PATH:/usr/sbin:/sbin\n" + script, "chaos"));
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (InputStream in = process.getInputStream()) {
      String said = new String(in.readAllBytes(), StandardCharsets.UTF_8).strip();
      if (process.waitFor() != 0) {
        throw new IOException("`" + script.strip() + "` failed: " + said);
      }
      return said;
    }
  }
}
