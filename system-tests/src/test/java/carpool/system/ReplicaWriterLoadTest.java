package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.Host;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** P6 holds for jobs with large outputs, on mirrored pairs that have no multicast. */
class ReplicaWriterLoadTest {
  private final TestPool pool = new TestPool("replica-writer-load");

  @BeforeAll
  void start() {
    assumeTrue(Host.SHAPES_LINKS, "only a slow link makes it pay for two nodes to write");
    String nodes = "multicast = false\nclasses.small = { count = 6, cores = 1 }";
    pool.export("CARPOOL_DRIVER_OPTS", "-Dcarpool.kept.min.bytes=0");
    pool.upOnLink("50mbit", "--pool", pool.folder().write("pool.toml", nodes), "--share-executors");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void keptRunsGoToReplicaWritersOnlyIfTheyAreSmallerThanTheOutput() {
    String narrow =
        """
        SELECT k, a - lag(b) OVER w AS x, c - lag(a) OVER w AS y
        FROM steps WINDOW w AS (PARTITION BY k ORDER BY id)""";
    String wide =
        "SELECT *, x + y AS p, x - y AS q, 3 * x + y AS r, x + 3 * y AS s, 3 * x - y AS t FROM (%s) n"
            .formatted(narrow);
    pool.carpool("load", "--code", "mirrored", "steps", steps("steps", 0, 15)).succeeds();
    pool.carpool("run", pool.job("trail", narrow)).succeeds();

    assertNextNightIsCheap(15, narrow);
    assertNextNightIsCheap(16, wide);
  }

  @Test
  void theNightAfterPrepareCopiesNoLargeOutput() {
    String query =
        """
        SELECT k, a - lag(b) OVER w AS x, c - lag(a) OVER w AS y
        FROM prepared WINDOW w AS (PARTITION BY k ORDER BY id)""";
    Path job = pool.job("ready", query);
    pool.carpool("load", "--code", "mirrored", "prepared", steps("prepared", 0, 15)).succeeds();
    pool.carpool("prepare", job).succeeds();
    assertWithinItsLoad(pool.report());
    pool.carpool("load", "--append", "prepared", steps("prepared", 15, 16)).succeeds();
    pool.carpool("prepare", job).succeeds();

    pool.carpool("run", job).succeeds();

    var output = pool.get("ready");
    pool.oracle().assertAnswers(output, query);
    assertThat(pool.report().figure("output_copy_bytes")).isLessThan(output.bytes() / 4);
  }

  @Test
  void aJoinMayTakeOverTheReplicaWritersOfASharedShuffle() {
    load("scans", "SELECT (hash(i) % 150000)::BIGINT AS k, i AS id FROM range(3000000) r(i)");
    load("bookings", "SELECT i AS k, i % 50000 AS customer FROM range(150000) r(i)");
    String window =
        """
        SELECT k, xxhash64(id) AS x, xxhash64(lag(id) OVER (PARTITION BY k ORDER BY id), 1) AS y
        FROM scans WHERE k IS NOT NULL""";
    String join =
        """
        SELECT /*+ MERGE(b) */ s.k, xxhash64(s.id, b.label) AS x, xxhash64(b.label, s.id) AS y
        FROM scans s JOIN (
          SELECT k, sha2('a' || k, 512) || sha2('b' || k, 512) || sha2(k || customer, 512) AS label
          FROM (SELECT /*+ REPARTITION(customer) */ * FROM bookings)) b ON s.k = b.k""";
    Path[] jobs = {pool.job("window", window), pool.job("enriched", join)};

    pool.carpool("run", "--conf", "spark.sql.shuffle.partitions=48", jobs).succeeds();

    assertWithinItsLoad(pool.report().job("enriched"));
  }

  private void assertNextNightIsCheap(int day, String query) {
    pool.carpool("load", "--append", "steps", steps("steps", day, day + 1)).succeeds();
    pool.carpool("run", pool.job("trail", query)).succeeds();

    Report next = pool.report();
    var output = pool.get("trail");
    pool.oracle().assertAnswers(output, query);
    assertThat(next.figure("maps_reused")).isPositive();
    assertWithinItsLoad(next);
    assertThat(next.figure("output_copy_bytes")).isLessThan(output.bytes() * 3 / 2);
  }

  private static void assertWithinItsLoad(Report report) {
    assertThat(report.ratio("shuffle_bytes", "computed_shuffle_bytes")).isLessThanOrEqualTo(1.5);
  }

  private void load(String table, String rows) {
    pool.carpool("load", "--code", "mirrored", table, pool.oracle().makeTable(table, rows))
        .succeeds();
  }

  private Path steps(String table, int firstDay, int endDay) {
    String rows =
        """
        SELECT i AS id, (hash(i) %% 100000)::BIGINT AS k, (hash(i, 1) >> 4)::BIGINT AS a,
          (hash(-i) >> 4)::BIGINT AS b, (hash(i + 99999999) >> 4)::BIGINT AS c, i // 50000 AS day
        FROM range(%d, %d) r(i)"""
            .formatted(firstDay * 50_000, endDay * 50_000);
    return pool.oracle().addFolders(table, "day", rows);
  }
}
