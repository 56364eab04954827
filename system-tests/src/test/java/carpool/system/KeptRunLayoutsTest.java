package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The next night sends little however the pool is laid out, also when a job has been added. */
class KeptRunLayoutsTest {
  private static final int ROWS_A_DAY = 40_000;
  private static final String SUMS = Parcels.job("parcels");

  @Test
  void onMirroredPairs() {
    try (var pool = pool("kept-mirrored")) {
      pool.up("--nodes", "6,0,0", "--pods", 1, "--share-executors");
      pool.carpool("load", "--code", "mirrored", "parcels", days(pool, 0, 10)).succeeds();
      long first = night(pool).figure("shuffle_bytes");
      // Which partner receives a stage follows the number of stages before it.
      assertSendsLittle(pool, 10, first, pool.job("added", "SELECT 1 AS one"));
      assertSendsLittle(pool, 11, first);
    }
  }

  /** One uncoded stage comes between the two, so taking turns would give them the same partners. */
  @Test
  void twoStagesAtOnceAreKeptByDifferentPartners() {
    try (var pool = pool("kept-partners")) {
      pool.up("--nodes", "6,0,0", "--pods", 1, "--share-executors");
      pool.carpool("load", "--code", "mirrored", "parcels", days(pool, 0, 10)).succeeds();
      pool.run(
          2,
          pool.job("narrow", "SELECT /*+ REPARTITION(id) */ id, seal FROM parcels"),
          pool.job("single", "SELECT /*+ REPARTITION(1) */ id, seal, day FROM parcels"),
          pool.job("wide", "SELECT /*+ REPARTITION(seal) */ * FROM parcels"));

      assertThat(pool.nodes())
          .allMatch(node -> Files.exists(node.folder().root().resolve("stages/runs")))
          .allMatch(node -> node.folder().resolve("stages/runs").bytes() > 0);
    }
  }

  @Test
  void withoutMulticast() {
    try (var pool = pool("kept-unicast")) {
      String nodes = "multicast = false\nclasses.small = { count = 4, cores = 1 }";
      pool.up("--pool", pool.folder().write("pool.toml", nodes), "--share-executors");
      pool.load(days(pool, 0, 10), 2);
      assertSendsLittle(pool, 10, night(pool).figure("shuffle_bytes"));
    }
  }

  @Test
  void inTwoPods() {
    try (var pool = pool("kept-pods")) {
      pool.up("--nodes", "6,0,0", "--pods", 2, "--share-executors");
      pool.load(days(pool, 0, 10), 2);
      assertSendsLittle(pool, 10, night(pool).figure("shuffle_bytes"));
    }
  }

  private static TestPool pool(String name) {
    var pool = new TestPool(name);
    pool.export("CARPOOL_DRIVER_OPTS", "-Dcarpool.kept.min.bytes=0");
    return pool;
  }

  private static void assertSendsLittle(TestPool pool, int day, long firstBytes, Path... more) {
    pool.carpool("load", "--append", "parcels", days(pool, day, day + 1)).succeeds();
    Report next = night(pool, more);
    assertThat(next.figure("maps_reused")).isPositive();
    assertThat(next.figure("shuffle_bytes")).isLessThan(firstBytes / 3);
    System.out.println("Sent " + next.figure("shuffle_bytes") + " bytes, after " + firstBytes);
  }

  private static Report night(TestPool pool, Path... more) {
    pool.carpool("run", "--coding", 2, pool.job("sums", SUMS), more).succeeds();
    pool.oracle().assertAnswers(pool.get("sums"), SUMS);
    return pool.report();
  }

  private static Path days(TestPool pool, int from, int until) {
    String rows =
        """
        SELECT i AS id, (hash(i + 99999999) >> 8)::BIGINT AS seal, i // %d AS day,
          (hash(i) %% (1 + hash(i + 1) %% 50000))::BIGINT AS parcel
        FROM range(%d, %d) t(i)"""
            .formatted(ROWS_A_DAY, from * ROWS_A_DAY, until * ROWS_A_DAY);
    return pool.oracle().addFolders("parcels", "day", rows);
  }
}
