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
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Kept runs on real processes: whatever befalls the nodes between nights costs only time. */
@InjectsFaults
class NextNightTest {
  private static final int ROWS_A_DAY = 40_000;
  private static final long DISK_BYTES = 80L << 20;
  private static final int FILLER_BYTES_A_ROW = 9;

  private static final Map<String, String> JOBS =
      Map.of(
          "sums",
          Parcels.job("parcels"),
          "pairs",
          "SELECT /*+ MERGE(a) */ a.id, b.seal FROM parcels a JOIN parcels b ON a.id = b.id + 7");

  private final TestPool pool = new TestPool("next-night");
  private int days;
  private int edition;

  @BeforeAll
  void start() {
    pool.export("CARPOOL_DRIVER_OPTS", "-Dcarpool.kept.min.bytes=0");
    pool.export("CARPOOL_CLIENT_OPTS", "-Dcarpool.kept.min.bytes=0");
    String small = "classes.small = { count = 4, cores = 1, disk = \"80m\" }";
    pool.up("--pool", pool.folder().write("pool.toml", small));
    pool.load(addDays(10), 3);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void nightsAreRightWhileNodesAreLostReplacedAddedAndFilled() {
    assertThat(pool.carpool("explain", pool.job("sums", query("sums"))).succeeds().out())
        .contains("can be kept");
    Report first = run();
    assertThat(first.figure("maps_reused")).isZero();
    assertThat(pool.carpool("status").succeeds().out()).contains("Kept runs take");
    assertThat(nextNight().ratio("shuffle_bytes", "computed_shuffle_bytes")).isLessThan(1.5);
    assertThat(pool.report().figure("shuffle_bytes")).isLessThan(first.figure("shuffle_bytes") / 3);

    TestNode victim =
        pool.nodes().stream().filter(node -> !node.runsDriver()).findAny().orElseThrow();
    append();
    pool.carpool("run", "--detach", "--coding", 2, jobFiles()).succeeds();
    victim.kill();
    run();

    victim.folder().delete();
    pool.carpool("up").succeeds();
    nextNight();

    pool.carpool("add", "extra").succeeds();
    edition++;
    assertThat(run().figure("maps_reused")).isPositive();
    assertThat(nextNight().figure("maps_reused")).isPositive();
    append();
    pool.carpool("prepare", "--coding", 2, jobFiles()).succeeds();
    long reusedToPrepare = pool.report().figure("maps_reused");
    assertThat(reusedToPrepare).isPositive();
    assertThat(run().figure("maps_reused")).isGreaterThan(reusedToPrepare);
    pool.get("sums").assertIdenticalTo(pool.reference("sums"));
    pool.get("pairs").assertIdenticalTo(pool.reference("pairs"));

    long before = runBytes();
    for (int table = 0; runBytes() == before; table++) {
      assertThat(table).as("tables loaded before a run made way").isLessThan(30);
      pool.load(filler(table, fillerRows()), 4);
    }
    pool.tables().stream()
        .filter(table -> table.startsWith("filler"))
        .forEach(table -> pool.carpool("drop", table).succeeds());
    Meanwhile.await("the dropped tables' chunks to go", () -> blobBytes() < 120_000_000);
    nextNight();
  }

  /** Enough for most of the room on the fullest node, and in the end less than its runs take. */
  private long fillerRows() {
    long fullest =
        pool.nodes().stream()
            .map(TestNode::folder)
            .mapToLong(it -> it.resolve("blobs").bytes() + it.resolve("stages").bytes())
            .max()
            .orElseThrow();
    return Math.max(500_000, (DISK_BYTES * 9 / 10 - fullest) / FILLER_BYTES_A_ROW);
  }

  /** Each has other rows, since a node does not store a chunk again that it has. */
  private Path filler(int number, long count) {
    String rows = "SELECT i AS id, (hash(i, %d) >> 1)::BIGINT AS seal FROM range(%d) t(i)";
    return pool.oracle().makeTable("filler" + number, rows.formatted(number, count));
  }

  private Report nextNight() {
    append();
    return run();
  }

  private void append() {
    pool.carpool("load", "--append", "parcels", addDays(1)).succeeds();
  }

  private Path addDays(int count) {
    String rows =
        """
        SELECT i AS id, (hash(i + 99999999) >> 8)::BIGINT AS seal, i // %d AS day,
          (hash(i) %% (1 + hash(i + 1) %% 50000))::BIGINT AS parcel
        FROM range(%d, %d) t(i)"""
            .formatted(ROWS_A_DAY, days * ROWS_A_DAY, (days + count) * ROWS_A_DAY);
    days += count;
    return pool.oracle().addFolders("parcels", "day", rows);
  }

  private Report run() {
    Report night = pool.run(2, jobFiles());
    JOBS.keySet().forEach(job -> pool.oracle().assertAnswers(pool.get(job), query(job)));
    return night;
  }

  private String query(String job) {
    return "SELECT *, %d AS edition FROM (%s)".formatted(edition, JOBS.get(job));
  }

  private Path[] jobFiles() {
    return JOBS.keySet().stream().map(job -> pool.job(job, query(job))).toArray(Path[]::new);
  }

  private long runBytes() {
    return bytesIn("stages/runs");
  }

  private long blobBytes() {
    return bytesIn("blobs");
  }

  private long bytesIn(String folder) {
    return pool.nodes().stream()
        .map(it -> it.folder().resolve(folder))
        .mapToLong(FileTree::bytes)
        .sum();
  }
}
