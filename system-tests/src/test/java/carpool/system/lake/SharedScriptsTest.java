package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Scripts and programs share their shuffles, with each other and with the next night. */
@InjectsFaults
class SharedScriptsTest {
  private static final String TRIPS = " FROM trips WHERE day >= '${since}'";
  private static final Map<String, String> QUERIES =
      Map.of(
          "gaps",
              "SELECT id, fare - lag(fare) OVER (PARTITION BY bus ORDER BY id)"
                  + TRIPS
                  + " AND stop > 1",
          "takings", "SELECT id, sum(fare) OVER (PARTITION BY bus ORDER BY id)" + TRIPS,
          "ranks", "SELECT id, rank() OVER (PARTITION BY bus ORDER BY stop)" + TRIPS,
          "stops", "SELECT stop, count(DISTINCT bus)" + TRIPS + " GROUP BY stop");

  private final TestPool pool = new TestPool("shared-scripts");
  private final FileTree holds = pool.folder().resolve("metastore");
  private ThriftMetastore metastore;

  @BeforeAll
  void start() throws Exception {
    pool.export("CARPOOL_DRIVER_OPTS", "-Dcarpool.kept.min.bytes=0");
    var up = CompletableFuture.supplyAsync(() -> pool.carpool("up", "--nodes", "0,4,0"));
    metastore = new ThriftMetastore(holds, "" + pool.folder().resolve("warehouse").root());
    up.join().succeeds();
  }

  @AfterAll
  void stop() {
    metastore.close();
    pool.close();
  }

  @Test
  void theNextNightShufflesOnlyThePartitionsThatHaveChanged() {
    createTrips("moving", 18_000); // Smaller partitions would have their runs in common.
    var night = withGapsHeldUntilTheOthersEnd("moving");
    holds.resolve("held create moving.gaps").delete();
    night.join().succeeds();
    assertGapsReusedChunks();
    assertAsReadInPlace("moving", "d0");

    upstream(
        """
        USE moving;
        INSERT OVERWRITE trips PARTITION (day = 'd2') SELECT -id, id % 40, 3, 1000 FROM range(1, 99, 1, 1);
        INSERT INTO trips PARTITION (day = 'd3') VALUES (7000, 1, 5, 77);
        ALTER TABLE trips DROP PARTITION (day = 'd4');
        INSERT INTO trips PARTITION (day = 'd6') VALUES (7001, 2, 5, 88)
        """);
    night("moving", "d1").succeeds();
    assertThat(most(pool.report().job("takings"), "kept_chunks")).isPositive();
    assertAsReadInPlace("moving", "d1");

    night("moving", "d1", "--no-share").succeeds();
    assertThat(most(pool.report(), "shared_by")).isEqualTo(1);
    assertThat(most(pool.report(), "kept_chunks")).isZero();
  }

  @Test
  void aProgramKeepsItsRunsAndStillObservesItsRowsAndCatchesItsErrors() {
    pool.load(Parcels.table(pool.oracle(), "parcels", 50_000, 0), 3);
    Path program = Host.ROOT.resolve("system-tests/src/test/resources/programs/plans.py");
    String query =
        "SELECT id, seal - lag(seal) OVER (PARTITION BY parcel ORDER BY id) FROM parcels";
    Object[] arguments = {program, "--", query, pool.folder().root().resolve("gaps")};

    for (int night = 0; night < 2; night++) {
      assertThat(pool.carpool("run", arguments).succeeds().out())
          .isEqualTo("50000 rows\nDIVIDE_BY_ZERO\n");
    }

    assertThat(most(pool.report().job("plans"), "kept_chunks")).isPositive();
    pool.get("plans").assertIdenticalTo(pool.reference("plans"));
  }

  @Test
  void aProgramsQueriesFoundAnIndexAndAFunctionRunsAboveIt() {
    pool.load(Parcels.table(pool.oracle(), "crates", 50_000, 0), 3);
    String script =
        """
        import sys
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        spark.udf.register("digits", lambda seal: len(str(seal)), "int")
        for name, value in ("own", "lag(seal)"), ("founder", "max(seal)"), ("function", "sum(digits(seal))"):
            query = f"SELECT id, {value} OVER (PARTITION BY parcel ORDER BY id) AS v FROM crates"
            spark.sql(query).write.parquet(f"{sys.argv[1]}/{name}")
        """;
    Path out = pool.folder().root().resolve("crates-out");

    pool.carpool("run", pool.folder().write("indexed.py", script), "--", out).succeeds();

    assertThat(pool.report().job("indexed").stageDescriptions())
        .filteredOn(stage -> stage.startsWith("crates to hash"))
        .hasSize(2);
    pool.get("indexed").assertIdenticalTo(pool.reference("indexed"));

    String twice =
        """
        import sys
        from pyspark.sql import SparkSession, Window, functions as F
        def noted(seal, path=sys.argv[1]):
            with open(path, "a") as calls:
                calls.write("x")
            return 1
        crates = SparkSession.builder.getOrCreate().table("crates").withColumn("one", F.udf(noted, "int")("seal"))
        totals = crates.select(F.sum("one").over(Window.partitionBy("parcel").orderBy("id")))
        print(totals.collect() == totals.collect())
        """;
    Path calls = out.resolve("calls");
    pool.carpool("run", pool.folder().write("twice.py", twice), "--", calls).succeeds();
    assertThat(calls).as("a second action calls no function again").hasSize(50_000);
  }

  @Test
  void aScriptGetsAReplyAndTheNextNightKeepsItsRequest() {
    createTrips("replied", 18_000);
    Path job =
        pool.job(
            "replied",
            "SET spark.carpool.replies.minRows=0; USE replied; "
                + "CREATE TABLE IF NOT EXISTS takings (k BIGINT, v BIGINT) STORED AS ORC; "
                + "INSERT OVERWRITE takings "
                + QUERIES.get("takings")
                // The writer of folders relies on the order that this window leaves.
                + "; CREATE TABLE IF NOT EXISTS turns (n INT, stop BIGINT) USING orc PARTITIONED BY (stop); "
                + "INSERT OVERWRITE turns SELECT row_number() OVER (PARTITION BY stop ORDER BY id), stop"
                + TRIPS);
    Object[] options = {"--cache", "replied.trips", job};

    pool.carpool("run", metastore.options(), "--set", "since=d0", options).succeeds();
    assertAsReadInPlace("replied", "d0", Set.of("takings"));
    upstream("INSERT INTO replied.trips PARTITION (day = 'd6') VALUES (7001, 2, 5, 88)");
    pool.carpool("run", metastore.options(), "--set", "since=d1", options).succeeds();

    Report report = pool.report().job("replied");
    assertThat(report.stageDescriptions())
        .filteredOn(stage -> stage.contains("as a reply"))
        .hasSize(1);
    assertThat(most(report, "kept_chunks")).isPositive();
    assertAsReadInPlace("replied", "d1", Set.of("takings"));
  }

  @Test
  void aLateScriptReadsTheSharedShuffleAfterANodeIsLost() {
    createTrips("lost", 6000);
    var night = withGapsHeldUntilTheOthersEnd("lost");
    pool.nodes().stream().filter(node -> !node.runsDriver()).findFirst().orElseThrow().kill();
    holds.resolve("held create lost.gaps").delete();

    night.join().succeeds();
    assertGapsReusedChunks();
    assertAsReadInPlace("lost", "d0");
    pool.carpool("up").succeeds();
  }

  @Test
  void aKilledScriptStartsAgainUnderTheSameDriver() {
    createTrips("killed", 6000);
    var night = withGapsHeldUntilTheOthersEnd("killed");
    TestNode node = pool.nodes().stream().filter(TestNode::runsDriver).findFirst().orElseThrow();
    List<ProcessHandle> driver = ResumedScriptTest.processesOf(node, "DriverMain");
    assertThat(ResumedScriptTest.processesOf(node, "ApplicationMain"))
        .isNotEmpty()
        .allSatisfy(ProcessHandle::destroyForcibly);
    holds.resolve("held create killed.gaps").delete();

    assertThat(night.join().succeeds().err()).contains("gaps: it was resumed");
    assertThat(ResumedScriptTest.processesOf(node, "DriverMain")).isNotEmpty().isEqualTo(driver);
    assertAsReadInPlace("killed", "d0");
  }

  private CompletableFuture<Outcome> withGapsHeldUntilTheOthersEnd(String database) {
    holds.write("hold create %s.gaps".formatted(database), "");
    var night = CompletableFuture.supplyAsync(() -> night(database, "d0"));
    FileTree held = holds.resolve("held create %s.gaps".formatted(database));
    Meanwhile.await("gaps to be held", () -> Files.exists(held.root()));
    for (String job : List.of("takings", "ranks", "stops")) {
      Meanwhile.await(
          job + " to end", () -> pool.report().job(job).text("state").equals("complete"));
    }
    return night;
  }

  private void createTrips(String database, int rows) {
    upstream(
        """
        CREATE DATABASE %s; USE %<s;
        CREATE TABLE trips (id BIGINT, bus BIGINT, stop BIGINT, fare BIGINT) PARTITIONED BY (day STRING) STORED AS PARQUET;
        INSERT INTO trips SELECT id, id %% 41, id %% 7, id %% 13, concat('d', id %% 6) FROM range(0, %d, 1, 1)
        """
            .formatted(database, rows));
  }

  /** Returns once the new files are old enough to be cached. */
  private void upstream(String statements) {
    pool.carpool("sql", metastore.options(), "-e", statements).succeeds();
    long settledAtMillis = System.currentTimeMillis() + 2100;
    Meanwhile.await("the files to age", () -> System.currentTimeMillis() > settledAtMillis);
  }

  private Outcome night(String database, String since, Object... options) {
    String script =
        "USE %s; CREATE TABLE IF NOT EXISTS %s (k BIGINT, v BIGINT) STORED AS ORC; INSERT OVERWRITE %<s %s";
    Object[] jobs =
        QUERIES.keySet().stream()
            .map(job -> pool.job(job, script.formatted(database, job, QUERIES.get(job))))
            .toArray();
    Object[] own = {"--cache", database + ".trips", "--set", "since=" + since};
    return pool.carpool("run", metastore.options(), own, options, jobs);
  }

  private void assertAsReadInPlace(String database, String since) {
    assertAsReadInPlace(database, since, QUERIES.keySet());
  }

  /** Without {@code --cache}, nothing is copied, shared or kept. */
  private void assertAsReadInPlace(String database, String since, Set<String> jobs) {
    String counts =
        jobs.stream()
            .map(
                job ->
                    "SELECT count(*) FROM ((TABLE %1$s EXCEPT ALL %2$s) UNION ALL (%2$s EXCEPT ALL TABLE %1$s))"
                        .formatted(job, QUERIES.get(job)))
            .collect(
                Collectors.joining(";", "USE %s; SET since=%s;".formatted(database, since), ""));
    assertThat(pool.carpool("sql", metastore.options(), "-e", counts).succeeds().out().lines())
        .hasSameSizeAs(jobs)
        .containsOnly("0");
  }

  /**
   * It has never run before, so those can only be the runs of an index that the others have made.
   */
  private void assertGapsReusedChunks() {
    assertThat(most(pool.report().job("gaps"), "kept_chunks")).isPositive();
  }

  private static int most(Report report, String figure) {
    return report.json().findValues(figure).stream().mapToInt(JsonNode::asInt).max().orElseThrow();
  }
}
