package carpool.system.harness;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Tells from a driver's log which stages have been shuffled, so that a fault can follow one. */
public record ShuffleLog(TestNode driver) {
  public static ShuffleLog ofDriverAmong(List<TestNode> nodes) {
    return new ShuffleLog(nodes.stream().filter(TestNode::runsDriver).findFirst().orElseThrow());
  }

  /** The start of the name of its data, once a stage with this in its description is shuffled. */
  public Optional<String> idOf(String job, String stage) {
    return driver.folder().resolve("logs").files().stream()
        .flatMap(log -> linesOf(log).stream())
        .filter(it -> it.contains("job=" + job) && it.contains(stage) && it.contains("is shuffled"))
        .map(line -> line.replaceFirst(".* stage=(\\w+) .*", "$1"))
        .findFirst();
  }

  private static List<String> linesOf(Path log) {
    try {
      return Files.readAllLines(log, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
