package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The pool's copies of a lake's tables follow whatever upstream does to their partitions. */
class LakeCacheTest {
  private static final String IN_PLACE = "from outside the pool";

  private final TestPool pool = new TestPool("lake-cache");
  private final FileTree warehouse = pool.folder().resolve("pool/metastore/warehouse");

  @BeforeAll
  void start() {
    pool.up("--nodes", "0,3,0", "--metastore", "local");
  }

  @BeforeEach
  void emptyTheCache() {
    pool.tables().forEach(table -> pool.carpool("drop", table).succeeds());
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aCopyThatHasLostAChunkIsFilledAgain() throws IOException {
    upstream(
        "CREATE TABLE lost STORED AS ORC AS SELECT id * 7 AS n, hash(id) AS h FROM range(0, 9000, 1, 1)");
    List<Path> earlier = blobs();
    assertThat(cached("lost", "SELECT max(n) FROM lost")).isEqualTo("62993");
    List<Path> added = blobs().stream().filter(blob -> !earlier.contains(blob)).toList();
    Path chunk = Collections.max(added, Comparator.comparing(blob -> blob.toFile().length()));
    for (Path copy : added) {
      if (copy.endsWith(chunk.getFileName())) {
        Files.delete(copy);
      }
    }

    assertThat(cached("lost", "SELECT max(n + 1) FROM lost")).isEqualTo("62994");
    assertThat(chunk).exists();
  }

  private List<Path> blobs() {
    return Stream.of(pool.folder().resolve("pool/nodes").root().toFile().listFiles())
        .flatMap(node -> Stream.of(new File(node, "blobs").listFiles(File::isFile)))
        .map(File::toPath)
        .toList();
  }

  @Test
  void aPartitionIsNeverReadStale() throws IOException {
    String sums = "SELECT day, count(*), sum(n) FROM scans GROUP BY day ORDER BY day";
    upstream(
        """
        CREATE TABLE scans (n BIGINT) PARTITIONED BY (day STRING) STORED AS ORC;
        INSERT INTO scans SELECT id, concat('d', id % 4) FROM range(0, 40, 1, 2);
        CREATE TABLE swap STORED AS ORC AS SELECT 7L AS n FROM range(0, 1, 1, 1)
        """);
    assertThat(cached("scans", "SELECT sum(n) FROM scans WHERE day = 'd1'")).isEqualTo("190");
    assertThat(cachedRows()).isEqualTo(10);
    assertThat(cached("scans", sums)).isEqualTo("d0 10 180, d1 10 190, d2 10 200, d3 10 210");
    String stored = pool.carpool("tables", pool.tables().get(0), "--json").succeeds().out();
    assertThat(cached("scans", sums)).isEqualTo("d0 10 180, d1 10 190, d2 10 200, d3 10 210");
    assertThat(pool.carpool("tables", pool.tables().get(0), "--json").out()).isEqualTo(stored);

    upstream(
        """
        INSERT OVERWRITE scans PARTITION (day = 'd0') VALUES (5); -- Restated.
        CREATE TABLE compacted STORED AS ORC AS SELECT /*+ COALESCE(1) */ n FROM scans WHERE day = 'd1';
        INSERT OVERWRITE scans PARTITION (day = 'd1') FROM compacted SELECT n;
        INSERT INTO scans PARTITION (day = 'd2') VALUES (1000); -- Extended.
        ALTER TABLE scans DROP PARTITION (day = 'd3');
        INSERT INTO scans PARTITION (day = 'd4') VALUES (4)
        """);
    assertThat(cached("scans", sums)).isEqualTo("d0 1 5, d1 10 190, d2 11 1200, d4 1 4");
    assertThat(cachedRows()).isEqualTo(23);

    // Another tool rewrites a file under its old name, and with its old time.
    Path file = dataFileIn("scans/day=d0");
    var time = Files.getLastModifiedTime(file);
    Files.write(file, Files.readAllBytes(dataFileIn("swap")));
    Files.setLastModifiedTime(file, time);
    Files.delete(file.resolveSibling("." + file.getFileName() + ".crc"));
    upstream("ALTER TABLE scans PARTITION (day = 'd4') RENAME TO PARTITION (day = 'd5')");
    assertThat(cached("scans", sums)).isEqualTo("d0 1 7, d1 10 190, d2 11 1200, d5 1 4");

    upstream(
        "ALTER TABLE scans ADD COLUMNS (note STRING); INSERT INTO scans VALUES (1, 'x', 'd5')");
    assertThat(cached("scans", "SELECT count(*), count(note) FROM scans")).isEqualTo("24 1");
    assertThat(cachedRows()).isEqualTo(24);

    String ownWrite = "INSERT OVERWRITE scans PARTITION (day = 'd2') VALUES (2, NULL)";
    Outcome changing = sql("--cache", "scans", "-e", sums + ";" + ownWrite + ";" + sums);
    assertThat(rowsOf(changing)).contains("d2 11 1200").endsWith("d2 1 2, d5 2 5");
  }

  @Test
  void theScriptsOfANightFillItTogetherAndAllElseIsReadInPlace() {
    upstream(
        """
        CREATE DATABASE dw;
        CREATE TABLE dw.orders USING parquet PARTITIONED BY (day) AS SELECT id, id % 5 AS day FROM range(0, 100, 1, 1);
        CREATE TABLE dw.notes STORED AS TEXTFILE AS SELECT 1 AS n
        """);
    String path = warehouse.root().resolve("dw.db/orders").toString();
    sql("-e", "SELECT * FROM parquet.`%s` LIMIT 5; FROM dw.orders".formatted(path));
    assertThat(pool.tables()).isEmpty();

    String night =
        """
        cache = ["dw.*", "dw.oders"]
        jobs.one.sql = "SELECT assert_true(sum(id) = 4950) FROM dw.orders"
        jobs.two.sql = "SELECT assert_true(count(DISTINCT id) = 100) FROM dw.orders"
        jobs.text.sql = "FROM dw.notes"
        jobs.last.sql = "SELECT assert_true(count(*) = 20) FROM dw.orders WHERE day = (SELECT 4 FROM range(1))"
        """;
    String notes = pool.carpool("run", pool.folder().write("night.toml", night)).succeeds().err();

    assertThat(cachedRows()).isEqualTo(100);
    assertThat(notes)
        .contains(
            "text: spark_catalog.dw.notes was read in place", "last: spark_catalog.dw.orders was")
        .contains("dw.oders is listed for the cache, but there is no such table")
        .doesNotContain("one: the nodes read", "two: the nodes read");
  }

  @Test
  void aListedTableIsReadInPlaceIfAJoinSparesTheQueryRowsOnWhichItWouldFail() {
    upstream(
        """
        CREATE TABLE events USING parquet PARTITIONED BY (day) AS VALUES ('n/a', 1), ('70', 2) t(code, day);
        CREATE TABLE calendar USING parquet AS VALUES (1, 'old'), (2, 'new') t(day, era)
        """);
    String queries =
        """
        SELECT code FROM events JOIN calendar USING (day) WHERE era = 'new' AND CAST(code AS INT) > 50;
        SELECT code FROM (SELECT code, day AS d FROM events WHERE CAST(code AS INT) > 50) JOIN calendar ON d = day WHERE era = 'new'
        """;

    assertThat(rowsOf(sql("--cache", "events", "-e", queries))).isEqualTo("70, 70");
    assertThat(pool.tables()).isEmpty();

    String harmless =
        "SELECT code FROM events JOIN calendar USING (day) WHERE era = 'new' AND code > '5'";
    assertThat(rowsOf(sql("--cache", "events", "-e", harmless))).isEqualTo("70");
    assertThat(cachedRows()).isEqualTo(2);
  }

  @Test
  void aFrameThatIsUsedAgainReadsNoStaleCopy() {
    upstream(
        """
        CREATE TABLE rates (cents BIGINT, day INT) USING parquet PARTITIONED BY (day) OPTIONS (compression 'none');
        INSERT INTO rates VALUES (40, 1), (60, 2)
        """);
    String program =
        """
        import os, shutil, sys
        from pyspark.sql import SparkSession
        rates = SparkSession.builder.getOrCreate().table("rates").where("day = 1")
        def show():
            print(*rates.collect()[0], rates.rdd.map(lambda row: row.cents).sum())
        show()
        correction, file = sys.argv[1:]
        shutil.copy(correction, file)
        os.remove("%s/.%s.crc" % os.path.split(file))
        show()
        """;
    Object[] job = {
      pool.folder().write("again.py", program),
      "--",
      dataFileIn("rates/day=2"),
      dataFileIn("rates/day=1")
    };

    assertThat(rowsOf(pool.carpool("run", "--cache", "rates", job).succeeds()))
        .isEqualTo("40 1 40, 60 1 60");
    assertThat(cachedRows()).isEqualTo(1);
  }

  @Test
  void aFrameThatWasExplainedSeesThePartitionsOfItsFirstAction() {
    upstream("CREATE TABLE days USING parquet PARTITIONED BY (day) AS SELECT 1 AS id, 1 AS day");
    String program =
        """
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        days = spark.table("days")
        days.explain()
        for day in 2, 3:
            spark.sql(f"INSERT INTO days VALUES (1, {day})")
            print("days", sorted(row.day for row in days.collect()))
        """;

    Outcome run = pool.carpool("run", "--cache", "days", pool.folder().write("days.py", program));
    assertThat(run.succeeds().out()).endsWith("days [1, 2]\ndays [1, 2]\n");
  }

  @Test
  void theExecutorsFillALargePartition() {
    upstream(
        """
        CREATE TABLE pings USING parquet PARTITIONED BY (day)
        AS SELECT id, xxhash64(id) AS seal, id DIV 1500000 AS day FROM range(0, 1500100, 1, 5)
        """);
    String sums =
        "SELECT day, count(DISTINCT id), count(*), count_if(seal = xxhash64(id)) FROM pings GROUP BY 1 ORDER BY 1";

    assertThat(cached("pings", sums)).isEqualTo("0 1500000 1500000 1500000, 1 100 100 100");
    assertThat(pool.report().job("query").stageDescriptions()).containsOnlyOnce("fill the cache");
    assertThat(cachedRows()).isEqualTo(1_500_100);
  }

  @Test
  void aTableThatPaysIsCopiedUnaskedUnlessItsFilesAreClosedToOthers() throws IOException {
    Path closed = Files.createDirectory(pool.folder().root().resolve("closed"));
    Files.setPosixFilePermissions(closed, PosixFilePermissions.fromString("rwx------"));
    upstream(
        """
        CREATE TABLE codes USING parquet AS SELECT xxhash64(id) AS code FROM range(0, 2500000, 1, 2);
        CREATE TABLE secrets USING parquet LOCATION '%s/secrets' AS FROM codes
        """
            .formatted(closed));
    String queries =
        """
        SELECT count(*) FROM codes GROUP BY code * 0 + %d > 0 OR code IS NULL;
        SELECT count(*) FROM secrets GROUP BY code * 0 + %<d > 0 OR code IS NULL
        """;

    assertThat(rowsOf(sql("-e", queries.formatted(1)))).isEqualTo("2500000, 2500000");
    assertThat(pool.tables()).isEmpty();
    Outcome second = pool.carpool("run", pool.job("second", queries.formatted(2))).succeeds();

    assertThat(rowsOf(second)).isEqualTo("2500000, 2500000");
    assertThat(cachedRows()).isEqualTo(2_500_000);
    assertThat(second.err()).contains("secrets was read in place", "closed do not open it to all");
  }

  /** Returns once the new files are old enough for their times to tell them from later ones. */
  private void upstream(String statements) {
    sql("-e", statements);
    long settledAtMillis = System.currentTimeMillis() + 2100;
    Meanwhile.await("the files to age", () -> System.currentTimeMillis() > settledAtMillis);
  }

  private String cached(String table, String query) {
    Outcome run = pool.carpool("run", "--cache", table, pool.job("query", query)).succeeds();
    assertThat(run.err()).doesNotContain(IN_PLACE);
    return rowsOf(run);
  }

  private Outcome sql(Object... arguments) {
    return pool.carpool("sql", arguments).succeeds();
  }

  private static String rowsOf(Outcome run) {
    return run.out().strip().replace('\t', ' ').replace("\n", ", ");
  }

  private long cachedRows() {
    List<String> rows = pool.carpool("tables", "--json").json().findValuesAsText("rows");
    return rows.stream().mapToLong(Long::parseLong).sum();
  }

  private Path dataFileIn(String folder) {
    return warehouse.resolve(folder).files().stream()
        .filter(file -> file.getFileName().toString().startsWith("part-"))
        .findFirst()
        .orElseThrow();
  }
}
