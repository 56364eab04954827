package carpool.node.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Identifies a process and all that it starts, even after its death. The tag is a random limit on
 * file locks. Linux does not enforce that limit, and a process inherits it even if it starts a new
 * session or clears its environment.
 */
public record ProcessTag(String value) {

  /**
   * A shell script that kills every process whose tag is {@code $0}. It looks again until it finds
   * no new process, since one may have forked before it was killed.
   */
  public static final String KILL =
      """
      killed=' '
      while :; do
        before=$killed
        for file in $(grep -ls "^Max file locks  *$0 " /proc/[0-9]*/limits); do
          pid=${file#/proc/}; pid=${pid%/limits}
          case $killed in *" $pid "*) ;; *) kill -s KILL "$pid"; killed="$killed$pid " ;; esac
        done
        [ "$killed" != "$before" ] || exit 0
      done
      """;

  /** dash calls the limit -w, and other shells call it -x. */
  private static final String SET =
      "{ ulimit -S -x \"$0\" || ulimit -S -w \"$0\"; } 2>/dev/null; exec \"$@\"";

  public static ProcessTag random() {
    return new ProcessTag(Long.toString((new SecureRandom().nextLong() >>> 2) | (1L << 60)));
  }

  /** Whether this process has a tag, and no other has the same. */
  public static boolean isOnlyOurs() throws IOException {
    var limit = Pattern.compile("(?m)^Max file locks +(\\d+) ");
    var own = limit.matcher(Files.readString(Path.of("/proc/self/limits")));
    return own.find() && new ProcessTag(own.group(1)).processes().size() == 1;
  }

  /** The folders under {@code /proc} of the living processes that have this tag. */
  public List<Path> processes() throws IOException {
    Pattern line = Pattern.compile("(?m)^Max file locks +" + value + " ");
    List<Path> found = new ArrayList<>();
    try (var all = Files.newDirectoryStream(Path.of("/proc"), "[0-9]*")) {
      for (Path process : all) {
        try {
          // A zombie still has its limits, but no command line.
          if (line.matcher(Files.readString(process.resolve("limits"))).find()
              && Files.readAllBytes(process.resolve("cmdline")).length > 0) {
            found.add(process);
          }
        } catch (IOException hasEnded) {
          // It is not among them.
        }
      }
    }
    return found;
  }

  /** A command line that runs {@code command} with this tag, and with the same pid. */
  public List<String> onto(List<String> command) {
    return Stream.concat(Stream.of("/bin/sh", "-c", SET, value), command.stream()).toList();
  }
}
