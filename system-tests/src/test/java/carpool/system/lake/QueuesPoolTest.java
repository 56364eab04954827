package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Two teams share a pool. Tasks are held until the test lets them go, so no order depends on time.
 */
class QueuesPoolTest {
  private static final Path PROGRAMS = Path.of("src/test/resources/programs").toAbsolutePath();
  private static final int CORES = 6;
  private static final int TASKS = 18;

  private static TestPool pool;

  @BeforeAll
  static void start() {
    pool = new TestPool("queues");
    pool.up("--nodes", "0,3,0");
    pool.carpool("queues", "etl", "--share", 50).succeeds();
    pool.carpool("queues", "bi", "--share", 40).succeeds();
    pool.carpool("queues", "small", "--share", 10, "--cap", 34).succeeds();
  }

  @AfterAll
  static void stop() {
    pool.close();
  }

  @Test
  void anotherQueuePassesLongTasksAndPreemptsThemIfItStays() {
    Held slow = new Held("slow", "etl", "map");
    slow.awaitStarts(CORES);

    pool.carpool("run", "--queue", "bi", pool.job("quick", "SELECT count(*) AS n FROM range(9)"))
        .succeeds();
    Held other = new Held("other", "bi", "map");
    Meanwhile.await("a preemption", () -> wasPreempted("slow"));
    other.finish();

    Report report = slow.finish();
    assertThat(report.text("queue")).isEqualTo("etl");
    assertThat(report.text("submitter")).isEqualTo(System.getProperty("user.name"));
    assertThat(slow.starts()).isGreaterThan(TASKS);
  }

  @Test
  void tasksWithSideEffectsKeepTheirCoresAndTheReportNamesTheWait() {
    Held writer = new Held("writer", "etl", "foreach");
    writer.awaitStarts(CORES);
    Held waiter = new Held("waiter", "bi", "map");
    waiter.awaitProgress("waits for cores");

    assertThat(waiter.starts()).isZero();
    writer.finish();
    assertThat(writer.starts()).isEqualTo(TASKS);
    assertThat(waiter.finish().json().at("/waited_seconds/cores").asDouble()).isPositive();
  }

  @Test
  void aQueueStaysWithinItsCapOnAnIdlePool() {
    Held capped = new Held("capped", "small", "foreach");
    capped.awaitStarts(2);
    capped.awaitProgress("at its queue's cap");

    assertThat(capped.starts()).isEqualTo(2);
    assertThat(capped.finish().json().at("/waited_seconds/cap").asDouble()).isPositive();
  }

  @Test
  void eachTeamHasItsOwnConnectServer() {
    Outcome notebooks =
        Python.run(
            PROGRAMS.resolve("two_servers.py"),
            "env",
            "CARPOOL_DIR=" + pool.folder().root().resolve("pool"),
            Host.ROOT.resolve("carpool"));
    pool.carpool("cancel", "connect-etl");
    pool.carpool("cancel", "connect-bi");

    assertThat(notebooks.succeeds().out()).isEqualTo("etl 10\nbi 10\n");
  }

  @Test
  void aQueueThatThePoolLacksIsRefused() {
    pool.carpool("run", "--queue", "elt", pool.job("lost", "SELECT 1 AS one"))
        .failsSaying("no queue 'elt'", "bi, default, etl, small");
  }

  private static boolean wasPreempted(String job) {
    String search = "grep -rqs --include='*.log' 'job=%s .* gives up a core' %s/pool && echo yes";
    return Outcome.ofShell(search.formatted(job, pool.folder().root())).out().contains("yes");
  }

  /** One of several runs of the same script, which are told apart by their names. */
  private static final class Held {
    private final String name;
    private final FileTree folder;
    private final String night;

    Held(String name, String queue, String kind) {
      this.name = name;
      folder = pool.folder().resolve(name);
      // Otherwise no task with a function of the program's is preempted.
      Object[] job = {
        "--conf=spark.speculation=true",
        PROGRAMS.resolve("held_tasks.py"),
        "--",
        folder.root(),
        kind
      };
      night =
          pool.carpool("run", "--detach", "--name", name, "--queue", queue, job)
              .succeeds()
              .out()
              .strip();
    }

    long starts() {
      return Files.isDirectory(folder.root())
          ? folder.files().stream().filter(it -> it.toString().contains("started-")).count()
          : 0;
    }

    void awaitStarts(int count) {
      Meanwhile.await(count + " tasks of " + name, () -> starts() >= count);
    }

    void awaitProgress(String words) {
      Meanwhile.await(
          name + " " + words,
          () ->
              pool.carpool("queues")
                  .out()
                  .lines()
                  .anyMatch(it -> it.startsWith(name + " ") && it.contains(words)));
    }

    Report finish() {
      folder.write("go", "");
      Meanwhile.await(
          "the end of " + name, () -> !report().text("state").matches("queued|running"));
      assertThat(report().text("state")).as(report().text("error")).isEqualTo("complete");
      return report();
    }

    private Report report() {
      return new Report(pool.carpool("report", "--json", night).json()).job(name);
    }
  }
}
