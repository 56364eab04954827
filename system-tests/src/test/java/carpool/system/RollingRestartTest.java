package carpool.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** {@code carpool restart} under load fails no job and no load, and moves the driver once. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@InjectsFaults
class RollingRestartTest {
  private static final String VIEWERS = "CARPOOL_DASHBOARD_USERS";
  private static final List<String> ANOTHER_SHELL =
      List.of("env", "-u", VIEWERS, "-u", "DEPOTS_URL", "DEPOTS_USER=new");

  private final TestPool pool = new TestPool("rolling-restart");

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  @Order(1)
  void everyNodeRestartsWhileLoadsAndJobsGoOn() throws IOException {
    pool.export(VIEWERS, "ada,grace");
    pool.export("DEPOTS_URL", "depots;create=false");
    pool.export("DEPOTS_USER", "old");
    pool.up("--nodes", "3,1,0");
    Path table = Parcels.table(pool.oracle(), "parcels", 400_000, 10);
    long mapsWithoutRestart = loadAndRun(table);
    List<Long> before = pool.nodes().stream().map(TestNode::pgid).toList();
    long driversBefore = driversStarted();
    List<Long> maps = new ArrayList<>();

    Meanwhile.during(
        () -> pool.carpoolUnder(ANOTHER_SHELL, "restart").succeeds(),
        () -> maps.add(loadAndRun(table)));

    assertThat(pool.nodes())
        .allMatch(node -> node.state().equals("up") && !before.contains(node.pgid()));
    assertThat(driversStarted()).isEqualTo(driversBefore + 1);
    assertThat(maps).isNotEmpty().allMatch(count -> count < 2 * mapsWithoutRestart);
  }

  @Test
  @Order(2)
  void theNodesKeptTheVariablesThatTheRestartDidNotSet() throws IOException {
    for (TestNode node : pool.nodes()) {
      byte[] variables = Files.readAllBytes(Path.of("/proc/" + node.pgid(), "environ"));
      assertThat(new String(variables, UTF_8).split("\0"))
          .filteredOn(it -> it.startsWith("CARPOOL_") || it.startsWith("DEPOTS_"))
          .contains(VIEWERS + "=ada,grace", "DEPOTS_URL=depots;create=false", "DEPOTS_USER=new");
    }
  }

  @Test
  @Order(3)
  void aNodeKeepsThePoolsJavaOrIsNotStopped(@TempDir Path other) throws IOException {
    copyJavaWithOtherTimeZoneRules(other);
    TestNode node = pool.nodes().get(3);

    pool.carpoolUnder(List.of("env", "JAVA_HOME=" + other), "restart", node.name())
        .failsSaying("time zone rules 1999z", "still to be restarted");
    assertThat(node.hasProcesses()).isTrue();

    String path = "PATH=" + other.resolve("bin") + ":" + System.getenv("PATH");
    pool.carpoolUnder(List.of("env", "-u", "JAVA_HOME", path), "restart", node.name()).succeeds();
    assertThat(pool.nodes()).allMatch(it -> it.state().equals("up"));
  }

  @Test
  @Order(4)
  void aNodeThatZooKeeperNeedsIsNotRestarted() {
    List<TestNode> servers = pool.nodes().stream().filter(TestNode::isKeeper).toList();
    servers.get(0).kill();

    pool.carpool("restart", servers.get(1).name())
        .failsSaying("no majority", "still to be restarted");

    assertThat(servers.get(1).hasProcesses()).isTrue();
  }

  /** A JVM finds its home by the real paths of its launcher and libraries, so those are copied. */
  private static void copyJavaWithOtherTimeZoneRules(Path copy) throws IOException {
    Path home = Path.of(System.getProperty("java.home"));
    try (Stream<Path> files = Files.walk(home)) {
      for (Path file : files.filter(it -> !Files.isDirectory(it)).toList()) {
        Path target = copy.resolve(home.relativize(file));
        Files.createDirectories(target.getParent());
        if (file.endsWith("lib/tzdb.dat")) {
          String version = ZoneRulesProvider.getVersions("UTC").lastKey();
          String rules = Files.readString(file, ISO_8859_1);
          Files.writeString(target, rules.replaceFirst(version, "1999z"), ISO_8859_1);
        } else if (Stream.of("bin/java", "libjli.so", "libjvm.so").anyMatch(file::endsWith)) {
          Files.copy(file, target);
        } else {
          Files.createSymbolicLink(target, file);
        }
      }
    }
  }

  /** Checks the job's output, and returns how many maps it ran. */
  private long loadAndRun(Path table) {
    pool.load(table, 2);
    pool.carpool("run", "--again", "--coding", 2, pool.job("scans", Parcels.job("parcels")))
        .succeeds();
    pool.oracle().assertAnswers(pool.get("scans"), Parcels.job("parcels"));
    return pool.report().job("scans").figure("maps_run");
  }

  private long driversStarted() throws IOException {
    long count = 0;
    for (TestNode node : pool.nodes()) {
      Path log = node.folder().root().resolve("logs/daemon.log");
      count +=
          Files.readAllLines(log).stream().filter(it -> it.contains("starting the driver")).count();
    }
    return count;
  }
}
