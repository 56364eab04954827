package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** P3: bytes that are damaged, or that differ between replicas, never reach a reducer. */
@InjectsFaults
class WrongBytesTest {
  private static final int ROWS = 2_000_000;

  private final TestPool pool = new TestPool("wrong-bytes");

  @BeforeAll
  void start() {
    // A slow link keeps units on disk for a while before they are sent.
    pool.upOnLink("20mbit", "--nodes", "2,3,0");
    pool.load(Parcels.table(pool.oracle(), "parcels", ROWS, 0), 3);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void bitsFlippedInStoredUnitsAreMendedByPulls() {
    Path job = pool.job("units", Parcels.job("parcels"));
    FileTree stages = victim().folder().resolve("stages");
    Set<Path> earlier = new HashSet<>(stages.files());
    Set<Path> damaged = new HashSet<>();

    Meanwhile.during(
        () -> pool.carpool("run", "--again", "--coding", 3, job).succeeds(),
        () ->
            stages.files().stream()
                .filter(file -> !earlier.contains(file) && !damaged.contains(file))
                .filter(file -> !file.getParent().endsWith("incoming"))
                .filter(FileTree::flipBit)
                .forEach(damaged::add));

    assertThat(damaged).isNotEmpty();
    assertThat(pool.report().figure("repair_pulls")).isPositive();
    pool.oracle().assertAnswers(pool.get("units"), Parcels.job("parcels"));
  }

  /** It is here because only a slow link makes a small table worth a trial. */
  @Test
  void cancellingAJobEndsTheMapsOfItsTrial() {
    String sleep = "/bin/sleep 904." + ProcessHandle.current().pid();
    BooleanSupplier isRunning =
        () ->
            ProcessHandle.allProcesses()
                .anyMatch(process -> process.info().commandLine().orElse("").endsWith(sleep));
    Object[] scripts = {"--mapper", "exec " + sleep, "--reducer", "cat"};
    pool.carpool("stream", "stuck", "--input", "parcels", scripts, "--detach").succeeds();
    Meanwhile.await("the mappers to start", isRunning);

    pool.carpool("cancel", "stuck").succeeds();

    Meanwhile.await("the mappers to end", () -> !isRunning.getAsBoolean());
  }

  @Test
  void bitsFlippedInEveryChunkOfANodeChangeNothing() {
    Path job = pool.job("chunks", Parcels.job("parcels"));
    assertThat(victim().folder().resolve("blobs").files()).isNotEmpty().allMatch(FileTree::flipBit);

    pool.carpool("run", "--again", "--coding", 3, job).succeeds();

    pool.oracle().assertAnswers(pool.get("chunks"), Parcels.job("parcels"));
    pool.get("chunks").assertIdenticalTo(pool.reference("chunks"));
  }

  @Test
  void aMapWhoseReplicasDifferLosesAndRepeatsNoRow() {
    // Each replica sends a row to a different owner, so mixing two replicas would show.
    String sql =
        """
        SELECT id, row_number() OVER (PARTITION BY clock ORDER BY id) AS position
        FROM (SELECT id, java_method('java.lang.System', 'nanoTime') AS clock FROM parcels WHERE id % 4 = 0)""";

    String allowCode = "--conf=spark.carpool.sql.allowCode=true";
    pool.carpool("run", "--coding", 3, allowCode, pool.job("clock", sql)).succeeds();
    Report job = pool.report().job("clock");

    pool.oracle()
        .assertAnswers(
            pool.get("clock"), "SELECT id FROM output", "SELECT id FROM parcels WHERE id % 4 = 0");
    assertThat(job.figure("pulls")).isPositive();
    assertThat(job.json().required("notes").toString()).contains("(P1)");
  }

  private TestNode victim() {
    return pool.nodes().get(2);
  }
}
