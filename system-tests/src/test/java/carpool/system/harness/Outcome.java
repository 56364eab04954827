package carpool.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** How a command ended, and what it printed. */
public record Outcome(List<String> command, int status, String out, String err) {
  /** The exit status for a pool that is down or silent. */
  public static final int UNAVAILABLE = 3;

  /** Only a hang takes this long, even on two busy cores. */
  static final long HANG_MINUTES = 30;

  public static Outcome of(List<String> command, Map<String, String> environment) {
    return Unchecked.call(
        () -> {
          Path out = Files.createTempFile("carpool-test", ".out");
          Path err = Files.createTempFile("carpool-test", ".err");
          var builder =
              new ProcessBuilder(command).redirectOutput(out.toFile()).redirectError(err.toFile());
          builder.environment().putAll(environment);
          Process process = builder.start();
          try {
            boolean ended = process.waitFor(HANG_MINUTES, TimeUnit.MINUTES);
            assertThat(ended).as("%s hung, after:%n%s", command, Files.readString(err)).isTrue();
            return new Outcome(
                command, process.exitValue(), Files.readString(out), Files.readString(err));
          } finally {
            process.destroy();
            Files.delete(out);
            Files.delete(err);
          }
        });
  }

  public static Outcome ofShell(String script) {
    return of(List.of("sh", "-c", script), Map.of());
  }

  public Outcome succeeds() {
    assertThat(status).as("exit status of %s, which said:%n%s", command, err).isZero();
    return this;
  }

  /** A non-zero exit, and one message that has these words and no stack trace. */
  public Outcome failsSaying(String... words) {
    assertThat(status).as("exit status of %s, which said:%n%s", command, err).isNotZero();
    assertThat(err).contains(words).doesNotContain("\tat ");
    assertThat(err.lines().filter(line -> line.startsWith("carpool: "))).as(err).hasSize(1);
    return this;
  }

  public JsonNode json() {
    return succeeds().printedJson();
  }

  /** Whatever the exit status was. */
  public JsonNode printedJson() {
    return Unchecked.call(() -> new ObjectMapper().readTree(out));
  }
}
