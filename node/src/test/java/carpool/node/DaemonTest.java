package carpool.node;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.metadata.Pool;
import carpool.node.process.Jvm;
import carpool.node.store.Resources;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The daemon as a process, with its real flags. */
@Timeout(120)
class DaemonTest {
  @TempDir Path dir;
  private final Resources resources = new Resources();
  private TestPool nodes;

  @BeforeEach
  void describePool() throws IOException {
    nodes = new TestPool(dir, 1, 1 << 30);
  }

  @AfterEach
  void stop() {
    resources.close();
  }

  @Test
  void aPortInUseIsOneMessage() throws Exception {
    resources.add(new ServerSocket()).bind(nodes.spec.node(0).socketAddress());

    assertThat(complaint(startDaemon()))
        .contains("n0", nodes.spec.node(0).address(), "another port");
  }

  @Test
  void aDaemonJoinsAndLogsAndASecondIsRefused() throws Exception {
    startDaemon();
    Pool pool = resources.add(Pool.open(dir));
    Eventually.holds(() -> assertThat(pool.membership().live()).containsExactly(0));
    Path log = nodes.spec.node(0).logs().resolve("daemon.log");
    Eventually.holds(() -> assertThat(log).content().contains(" n0 ", "starting the driver"));

    assertThat(complaint(startDaemon())).contains("n0 is already running");
  }

  private Process startDaemon() throws IOException {
    Jvm jvm =
        new Jvm(dir, Map.of("CARPOOL_DAEMON_OPTS", "-Dorg.slf4j.simpleLogger.log.carpool=info"));
    List<String> command = new ArrayList<>(jvm.daemon(dir, nodes.spec.node(0)));
    command.set(command.indexOf("-cp") + 1, System.getProperty("java.class.path"));
    Process daemon = new ProcessBuilder(command).redirectErrorStream(true).start();
    resources.add(
        () -> {
          daemon.destroy();
          daemon.waitFor();
        });
    return daemon;
  }

  private static String complaint(Process daemon) throws Exception {
    String output = new String(daemon.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(daemon.waitFor()).isOne();
    assertThat(output).startsWith("carpool: ").hasLineCount(1);
    return output;
  }
}
