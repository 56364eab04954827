package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seven programs on three machines, which have room for six. */
@InjectsFaults
class ProgramOnAnotherMachineTest {
  private static final String PROGRAM =
      """
      import os, pathlib, sys, time
      folder, name = pathlib.Path(sys.argv[1]), sys.argv[2]
      (folder / f"{name} {os.getsid(0)}").touch()
      while not (folder / "go").exists():
          time.sleep(0.1)
      if name in "ef":
          from pyspark.sql import SparkSession
          rows = SparkSession.builder.getOrCreate().range(300000).selectExpr("sha(string(id))").collect()
          print(name, len(set(rows)))
      """;

  @Test
  void theyAreSpreadByPriorityAndOutliveTheLossOfAMachine() throws IOException {
    try (var pool = new TestPool("another-machine")) {
      // So that the driver's machine takes four, however large this host is.
      pool.export("CARPOOL_DRIVER_OPTS", "-XX:ActiveProcessorCount=2");
      pool.carpool("up", "--pool", pool.folder().write("pool.toml", machines())).succeeds();
      FileTree started = pool.folder().resolve("started");
      Files.createDirectory(started.root());
      pool.folder().write("held.py", PROGRAM);
      Path night = pool.folder().write("night.toml", night(started.root()));
      var run =
          CompletableFuture.supplyAsync(
              () -> pool.carpool("run", night), it -> new Thread(it).start());

      Meanwhile.await("six to start", () -> started.files().size() >= 6 || run.isDone());
      List<TestNode> nodes = pool.nodes();
      List<TestNode> others = nodes.stream().filter(node -> !node.runsDriver()).toList();
      TestNode driver = nodes.stream().filter(TestNode::runsDriver).findFirst().orElseThrow();
      assertThat(programsOn(driver, started)).isEqualTo("abcd");
      assertThat(others.stream().map(node -> programsOn(node, started)))
          .containsExactlyInAnyOrder("e", "f");

      others.get(0).kill();
      started.write("go", "");

      Outcome outcome = run.join().succeeds();
      assertThat(outcome.err()).contains("[7/7]");
      for (String name : List.of("e", "f")) {
        assertThat(pool.get(name).root().resolve("_stdout")).hasContent(name + " 300000");
      }
      assertThat(pool.nodes().stream().filter(TestNode::runsDriver).map(TestNode::name))
          .containsExactly(driver.name());
    }
  }

  @Test
  void aRestartOfThatMachineWaitsForItsProgram() throws Exception {
    try (var pool = new TestPool("restart-of-another-machine")) {
      pool.export("CARPOOL_DRIVER_OPTS", "-XX:ActiveProcessorCount=2");
      pool.carpool("up", "--pool", pool.folder().write("pool.toml", machines())).succeeds();
      FileTree started = pool.folder().resolve("started");
      Files.createDirectory(started.root());
      pool.folder().write("held.py", PROGRAM);
      Path night = pool.folder().write("night.toml", night(started.root()));
      pool.carpool("run", "--detach", night).succeeds();
      Meanwhile.await("six to start", () -> started.files().size() >= 6);
      TestNode away = pool.nodes().stream().filter(it -> !it.runsDriver()).findAny().orElseThrow();
      assertThat(programsOn(away, started)).isNotEmpty();

      // The command only shows when the restart has come to it.
      Object[] words = {"restart", away.name(), "--drain-seconds", 0, "--command", "exit 7"};
      var restart =
          CompletableFuture.supplyAsync(() -> pool.carpool(words), it -> new Thread(it).start());
      assertThatThrownBy(() -> restart.get(15, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);
      started.write("go", "");

      restart.join().failsSaying("ended with status 7");
    }
  }

  private static String programsOn(TestNode node, FileTree started) {
    return started.files().stream()
        .map(file -> file.getFileName().toString())
        .filter(name -> name.endsWith(" " + node.pgid()))
        .map(name -> name.substring(0, 1))
        .sorted()
        .collect(Collectors.joining());
  }

  /** Each has room for one program of another node's. */
  private static String machines() {
    int network = ThreadLocalRandom.current().nextInt(2, 255);
    String node = "[[nodes]]\nname = 'n%1$d'\nclass = 'any'\naddress = '127.77.%2$d.%1$d'\n";
    return "[classes.any]\ncores = 1\nmemory = '6g'\n"
        + IntStream.rangeClosed(1, 3)
            .mapToObj(n -> node.formatted(n, network))
            .collect(Collectors.joining());
  }

  /** The last in the file has the highest priority. */
  private static String night(Path folder) {
    String job =
        "[jobs.%1$c]\nfile = 'held.py'\nargs = ['%2$s', '%1$c']\nrestartable = true\npriority = %3$d\n";
    return IntStream.range(0, 7)
        .mapToObj(priority -> job.formatted('g' - priority, folder, priority))
        .collect(Collectors.joining());
  }
}
