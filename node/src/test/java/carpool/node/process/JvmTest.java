package carpool.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmTest {
  @TempDir Path dir;

  @Test
  void aDaemonRunsOnTheJavaThatItsEnvironmentNames() throws IOException {
    Path java = Files.createDirectories(dir.resolve("jdk/bin")).resolve("java");
    Files.createSymbolicLink(java, ownJava());

    assertThat(daemonWithJavaHome("jdk"))
        .startsWith(java.toString())
        .noneMatch(flag -> flag.contains("TrimNativeHeapInterval"));
  }

  @Test
  void ifThatJavaHasBeenRemovedItRunsOnTheCommands() {
    assertThat(daemonWithJavaHome("removed")).startsWith(ownJava().toString());
  }

  @Test
  void sparksProcessesShareOneCopyOfTheClassArchive() {
    assertThat(new Jvm(dir, Map.of()).metastore(dir))
        .containsSubsequence("-XX:+UnlockDiagnosticVMOptions", "-XX:ArchiveRelocationMode=0");
  }

  private static Path ownJava() {
    return Path.of(System.getProperty("java.home"), "bin", "java");
  }

  private List<String> daemonWithJavaHome(String folder) {
    var node =
        new NodeSpec(0, "n0", "small", 0, "host", "127.0.0.1", 7400, 1, 1L << 30, 1L << 30, "n0");
    return new Jvm(dir, Map.of("JAVA_HOME", dir.resolve(folder).toString())).daemon(dir, node);
  }
}
