package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Jars;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Kills a script's process, its driver or its node within a statement. The script then ends as on
 * stock Spark. Unless only its driver was lost, it may instead fail and name the statement, and
 * then ends so once its user has decided.
 *
 * <p>The four waves have every statement that writes. Each wave meets a fault that ends it, or with
 * {@code -Dresume.all=true} all of them.
 */
@InjectsFaults
class ResumedScriptTest {
  private static final Path PROGRAMS =
      Host.ROOT.resolve("system-tests/src/test/resources/programs/lake");

  private enum Fault {
    PROCESS(0, 1, 3),
    DRIVER(1),
    NODE(2);

    final List<Integer> waves;

    Fault(Integer... waves) {
      this.waves = List.of(waves);
    }
  }

  /**
   * @param event what is held when the fault strikes: a task, or the answer to a finished change
   * @param verdict the option that lets it go on, or null if it must do so by itself
   * @param undo what its user does first, or null
   */
  private record Point(int statement, String event, String verdict, String undo) {
    Point(int statement, String event) {
      this(statement, event, null, null);
    }
  }

  private static final List<List<Point>> POINTS =
      List.of(
          List.of(
              new Point(4, "create %s.orders"),
              new Point(10, "append %s"),
              new Point(13, "create %s.copied", "--redo", "DROP TABLE %s.copied"),
              new Point(19, "unpartition %s.orders")),
          List.of(
              new Point(5, "add d0 to %s.orders"),
              new Point(11, "create %s.notes", "--done", null),
              new Point(12, "add large to %s.notes"),
              new Point(20, "drop %s.counted")),
          List.of(
              new Point(7, "total %s"),
              new Point(17, "alter %s.counted", "--done", null),
              new Point(18, "add 2 to %s.bumped", "--done", null),
              new Point(21, "create %s.summary")),
          List.of(
              new Point(1, "create %s"),
              new Point(14, "create %s.counter", "--redo", "DROP TABLE %s.counter"),
              new Point(15, "create %s.bumped", "--done", null),
              new Point(16, "add 1 to %s.bumped", "--done", null)));

  private final TestPool pool = new TestPool("resumed-script");
  private final FileTree holds = pool.folder().resolve("metastore");
  private ThriftMetastore metastore;
  private Path gate;
  private CompletableFuture<Outcome> stock;

  @BeforeAll
  void start() throws Exception {
    // Without a link of its own, from which it could not reach the metastore.
    var up = meanwhile(() -> pool.carpool("up", "--nodes", "0,4,0"));
    gate = Jars.build(PROGRAMS.resolve("Gate.java"), pool.folder());
    String warehouse = pool.folder().resolve("warehouse").root().toString();
    metastore = new ThriftMetastore(holds, warehouse);
    stock =
        StockSpark.submit(
            metastore.options(),
            "--conf=spark.sql.warehouse.dir=" + warehouse,
            "--jars=" + gate,
            PROGRAMS.resolve("stock_script.py"),
            PROGRAMS.resolve("resumed.sql"),
            "db=stock",
            "gates=" + holds.root());
    up.join().succeeds();
  }

  @AfterAll
  void stop() {
    metastore.close();
    pool.close();
  }

  @ParameterizedTest
  @EnumSource
  void theLakeEqualsSparksOrTheJobNamesItsStatement(Fault fault) {
    List<List<Point>> waves =
        IntStream.range(0, POINTS.size())
            .filter(it -> Boolean.getBoolean("resume.all") || fault.waves.contains(it))
            .mapToObj(POINTS::get)
            .toList();
    for (List<Point> wave : waves) {
      List<Trial> trials = wave.stream().map(point -> new Trial(fault, point)).toList();
      trials.forEach(Trial::awaitHeld);
      strike(fault, trials.size());
      trials.forEach(Trial::release);
      trials.stream()
          .map(trial -> meanwhile(trial::finish))
          .toList()
          .forEach(out -> assertThat(out.join()).isEqualTo(stock.join().succeeds().out()));
      pool.carpool("up").succeeds();
    }
    assertThat(stock.join().out()).startsWith("30\n").contains("total\tbefore\t1\t435");
  }

  private void strike(Fault fault, int scripts) {
    TestNode node = pool.nodes().stream().filter(TestNode::runsDriver).findFirst().orElseThrow();
    List<ProcessHandle> programs = processesOf(node, "ApplicationMain");
    assertThat(programs).hasSizeGreaterThanOrEqualTo(scripts);
    switch (fault) {
      case PROCESS -> programs.forEach(ProcessHandle::destroyForcibly);
      case DRIVER -> processesOf(node, "DriverMain").forEach(ProcessHandle::destroyForcibly);
      case NODE -> node.kill();
    }
    if (fault != Fault.DRIVER) {
      Meanwhile.await(
          "the scripts to end", () -> programs.stream().noneMatch(ResumedScriptTest::isRunning));
    }
  }

  /** A zombie has no command line. */
  private static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && process.info().commandLine().isPresent();
  }

  static List<ProcessHandle> processesOf(TestNode node, String mainClass) {
    return ProcessHandle.of(node.pgid())
        .orElseThrow()
        .descendants()
        .filter(it -> it.info().commandLine().orElse("").contains("." + mainClass))
        .toList();
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> CompletableFuture<T> meanwhile(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, task -> new Thread(task).start());
  }

  /** One run of the script, in a database of its own. */
  private final class Trial {
    private final Fault fault;
    private final Point point;
    private final String name;
    private final Path script;
    private final FileTree held;
    private final CompletableFuture<Outcome> first;

    Trial(Fault fault, Point point) {
      this.fault = fault;
      this.point = point;
      name = fault.name().toLowerCase() + point.statement();
      String event = point.event().formatted(name);
      script = pool.job(name, read(PROGRAMS.resolve("resumed.sql")));
      held = holds.resolve("held " + event);
      holds.write("hold " + event, "");
      first = meanwhile(this::run);
    }

    void awaitHeld() {
      Meanwhile.await(name + " to be held", () -> Files.exists(held.root()) || first.isDone());
      assertThat(first).isNotDone();
    }

    void release() {
      held.delete();
    }

    /** Gives all that the script has printed. */
    String finish() {
      if (fault == Fault.DRIVER) {
        assertThat(first.join().succeeds().err()).doesNotContain("it was resumed");
      } else if (point.verdict() != null) {
        String choice = name + ":" + point.statement();
        for (Outcome refused : List.of(first.join(), run())) {
          refused.failsSaying(
              "cannot be resumed", "statement %d of 22".formatted(point.statement()), choice);
          assertThat(refused.err()).contains("had written", "confirmed: create table " + name);
        }
        Stream.ofNullable(point.undo())
            .map(undo -> pool.job("undo_" + name, undo.formatted(name)))
            .forEach(undo -> pool.carpool("run", metastore.options(), undo).succeeds());
        run(point.verdict(), choice).succeeds();
      } else {
        first.join().succeeds();
      }
      return read(pool.get(name).root().resolve("_stdout"));
    }

    private Outcome run(Object... options) {
      Object[] values = {"--set=db=" + name, "--set=gates=" + holds.root(), "--jars=" + gate};
      return pool.carpool("run", "--run-id", name, metastore.options(), values, options, script);
    }
  }
}
