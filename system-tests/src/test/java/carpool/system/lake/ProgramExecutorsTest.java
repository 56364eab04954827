package carpool.system.lake;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Jars;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These nodes have room for one executor beside the resident. See journal/program-executors.md. */
@InjectsFaults
class ProgramExecutorsTest {
  private final TestPool pool = new TestPool("program-executors");

  @BeforeAll
  void start() {
    pool.up("--nodes", "3,0,0");
    pool.load(pool.oracle().makeTable("t", "SELECT i AS id FROM range(1000) r(i)"), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void jarsTakeTurnsBesideAnSqlJobAndOneLosesAnExecutor() throws IOException {
    Path jar = jar("Sums");
    Path halted = path("halted");
    var first = inBackground("run", "--coding=2", jar, "--", 1, halted);
    var second =
        inBackground("run", "--coding=2", Files.copy(jar, path("other.jar")), "--", 2, jar);
    var sql = inBackground("run", pool.job("total", "SELECT sum(id) AS n FROM t"));

    Meanwhile.await(
        "the jobs",
        () -> {
          pool.nodes().forEach(node -> assertThat(executorsIn(node.pgid())).isLessThan(2));
          return Stream.of(first, second, sql).allMatch(CompletableFuture::isDone);
        });

    assertThat(first.join().succeeds().out()).isEqualTo("{0=249500, 1=250000}\n");
    assertThat(second.join().succeeds().out()).isEqualTo("{0=499000, 1=500000}\n");
    sql.join().succeeds();
    assertThat(halted).exists();
    assertThat(pool.nodes()).allMatch(node -> executorsIn(node.pgid()) == 0);
  }

  @Test
  void aJobFailsIfAnExecutorIsLostWithItsHooksAndARestartableOneStartsAgain() {
    Path jar = jar("LostHook");

    pool.carpool("run", jar, "--", path("lost")).failsSaying("had added shutdown hooks");
    pool.carpool("run", "--restartable", "--forget-writes", jar, "--", path("sent")).succeeds();

    assertThat(path("sent.killed")).exists();
    assertThat(path("sent")).hasContent("oslo");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DriverMain", "Daemon"})
  void noProcessOfATaskOutlivesItsDriverOrItsDaemon(String victim) throws IOException {
    Path folder = Files.createDirectory(path(victim));
    Path jar = Files.copy(jar("Leftovers"), path("left_by_" + victim + ".jar"));
    var run = inBackground("run", jar, "--", folder, "wait");
    Meanwhile.await("the task", () -> Files.exists(folder.resolve("pids")));
    List<ProcessHandle> left = Leftovers.stillRunning(folder);
    assertThat(left).hasSize(3);

    if (victim.equals("Daemon")) {
      left.get(0).parent().orElseThrow().destroyForcibly();
    } else {
      String groups = pool.nodes().stream().map(node -> "" + node.pgid()).collect(joining(","));
      Outcome.ofShell("kill -9 $(pgrep -g %s -f spark.DriverMain)".formatted(groups)).succeeds();
    }

    Meanwhile.await("their end", () -> Leftovers.stillRunning(folder).isEmpty());
    pool.carpool("up").succeeds();
    pool.carpool("cancel", "left_by_" + victim);
    assertThat(run.join().status()).isNotZero();
  }

  private static long executorsIn(long daemon) {
    String command = "pgrep -P %d -f 'java .*carpool[.]program[.]executor='".formatted(daemon);
    return Outcome.ofShell(command).out().lines().count();
  }

  private CompletableFuture<Outcome> inBackground(Object... arguments) {
    return CompletableFuture.supplyAsync(
        () -> pool.carpool(arguments), it -> new Thread(it).start());
  }

  private Path path(String name) {
    return pool.folder().root().resolve(name);
  }

  private Path jar(String name) {
    Path source =
        Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/" + name + ".java");
    return Jars.build(source, pool.folder());
  }
}
