package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Hdfs;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.fs.permission.AclEntry;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Tables from partition folders and from HDFS, and outputs back to HDFS. */
class TablesTest {
  private static final String SCANS =
      """
      SELECT DATE '2026-03-01' + (i // 20000)::INT AS day, i AS id, (hash(i) %% 50000)::INT AS parcel,
        md5(i::TEXT) AS note
      FROM (SELECT range AS i FROM range(%d * 20000, %d * 20000))""";
  private static final String LATEST =
      "SELECT id, day, lag(note) OVER (PARTITION BY parcel ORDER BY id) AS earlier FROM scans WHERE ";

  private final TestPool pool = new TestPool("tables");
  private Hdfs hdfs;

  @BeforeAll
  void start() throws IOException {
    hdfs = new Hdfs(pool.folder().resolve("hdfs"));
    // A name service, so that nothing works unless these settings are read.
    Path settings =
        pool.folder()
            .write(
                "conf/hdfs-site.xml",
                "<configuration>"
                    + property("fs.defaultFS", "hdfs://lake")
                    + property("dfs.nameservices", "lake")
                    + property("dfs.ha.namenodes.lake", "one")
                    + property("dfs.namenode.rpc-address.lake.one", hdfs.address())
                    + property(
                        "dfs.client.failover.proxy.provider.lake",
                        "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider")
                    + "</configuration>");
    pool.export("HADOOP_CONF_DIR", settings.getParent());
    // Without a link of its own, from which the name node could not be reached.
    pool.carpool("up", "--nodes", "5,0,0", "--share-executors").succeeds();
  }

  @AfterAll
  void stop() {
    hdfs.close();
    pool.close();
  }

  @Test
  void aWeekOfAMonthInHdfsIsPrunedCodedAndWrittenBack() throws IOException {
    Path scans = pool.oracle().addFolders("scans", "day", SCANS.formatted(0, 28));
    hdfs.put(scans, "/logs/scans");
    pool.carpool("load", "--coding", 4, "scans", "hdfs://lake/logs/scans").succeeds();
    long chunks = describe("scans").at("/segments/0/chunks").asLong();

    String week = LATEST + "day BETWEEN DATE '2026-03-08' AND DATE '2026-03-14'";
    Path weekJob = pool.job("week", week);
    Report alone = pool.run(4, weekJob);
    assertThat(alone.figure("maps_run")).isEqualTo(4 * chunks / 4);
    assertThat(alone.figure("nodes_used")).isEqualTo(5);
    assertThat(alone.ratio("uncoded_shuffle_bytes", "shuffle_bytes")).isGreaterThan(3);

    pool.carpool("get", "week", "hdfs://lake/out/week").succeeds();
    FileTree output = hdfs.parts("/out/week", pool.folder().resolve("week"));
    pool.oracle().assertAnswers(output, week);
    output.assertIdenticalTo(pool.reference("week"));

    // A new day, from a local folder. Adding it twice adds it once, and the week's output stands.
    pool.oracle().addFolders("scans", "day", SCANS.formatted(28, 29));
    pool.carpool("load", "--append", "scans", scans.resolve("day=2026-03-29")).succeeds();
    pool.carpool("load", "--append", "scans", scans.resolve("day=2026-03-29")).succeeds();
    assertThat(describe("scans").required("segments")).hasSize(2);
    assertThat(pool.run(4, weekJob).figure("maps_run")).isZero();

    // Jobs that read different days share one shuffle of the days that any of them reads.
    String recent = LATEST + "day >= DATE '2026-03-12'";
    String none = LATEST + "year(day) = 2025";
    Path[] jobs = {weekJob, pool.job("recent", recent), pool.job("none", none)};
    pool.carpool("run", "--again", "--coding", 4, jobs).succeeds();
    long appended = describe("scans").at("/segments/1/chunks").asLong();
    Report together = pool.report();
    assertThat(together.job("week").figure("maps_run") + together.job("recent").figure("maps_run"))
        .isEqualTo(4 * (chunks * 3 / 4 + appended));
    assertThat(together.job("none").figure("maps_run")).as("one empty input").isOne();
    pool.get("week").assertIdenticalTo(output);
    pool.oracle().assertAnswers(pool.get("none"), none);

    // Another job's output replaces the first as a whole, as privately, and no draft is left.
    var fetched = new org.apache.hadoop.fs.Path("/out/week");
    hdfs.files().setOwner(fetched, null, "billing");
    hdfs.files()
        .setAcl(
            fetched, AclEntry.parseAclSpec("user::rwx,user:ann:r-x,group::---,other::---", true));
    var rights = hdfs.files().getAclStatus(fetched);
    pool.carpool("get", "recent", "hdfs://" + hdfs.address() + "/out/week").succeeds();
    pool.oracle().assertAnswers(hdfs.parts("/out/week", pool.folder().resolve("recent")), recent);
    assertThat(hdfs.names("/out")).containsExactly("week");
    assertThat(hdfs.names("/out/week")).contains("_SUCCESS");
    assertThat(hdfs.files().getAclStatus(fetched)).isEqualTo(rights);
    assertThat(hdfs.files().getFileStatus(fetched).getPermission()).hasToString("rwxr-x---");

    pool.carpool("get", "week", "hdfs://lake/logs/scans").failsSaying("day=", "would be lost");
    assertThat(hdfs.names("/logs/scans")).hasSize(28);
  }

  @Test
  void allFoldersAreLoadedAppendedAndSyncedEachByItself() throws IOException {
    FileTree lake = pool.folder().resolve("lake");
    lake.write("fees/day=2025-03-01/a.json", "{\"amount\": 10}");
    lake.write("fees/day=2025-03-02/a.json", "{\"amount\": 20}");
    lake.write("Bays/1.csv", "hub\n1\n");
    lake.write("_temporary/1.csv", "hub\n1\n");
    pool.carpool("load", "--coding", 2, "--all", lake.root()).succeeds();

    lake.write("fees/day=2025-03-02/a.json", "{\"amount\": 21}");
    lake.write("Bays/2.csv", "hub\n2\n");
    pool.carpool("load", "--append", "--all", lake.root())
        .failsSaying("--sync", "not loaded:\n  fees");
    assertThat(describe("bays").required("segments")).hasSize(2);
    pool.carpool("load", "--sync", "--all", lake.root()).succeeds();

    Path outside = pool.folder().write("outside/1.csv", "hub\n9\n");
    Files.createSymbolicLink(lake.root().resolve("away"), outside.getParent());
    Files.createSymbolicLink(lake.root().resolve("Bays/3.csv"), outside);
    lake.write("old-vans/1.csv", "van\n1\n");
    lake.write("vans/1.csv", "van\n1\n");
    pool.carpool("load", "--sync", "--all", lake.root())
        .failsSaying("not loaded:\n  away", "\n  bays", "--follow-links", "\n  old-vans");
    assertThat(describe("vans").required("segments")).hasSize(1);

    pool.carpool("drop", "fees", "--before", "2025-03-02").failsSaying("--before day=VALUE");
    pool.carpool("drop", "fees", "--before", "day=2025-03-02").succeeds();
    pool.run(2, pool.job("paid", "SELECT amount, hub FROM fees, bays"));
    pool.oracle().assertAnswers(pool.get("paid"), "VALUES (21, 1), (21, 2)");
  }

  @Test
  void aFileThatIsStillOpenInHdfsIsRefused() throws IOException {
    var file = new org.apache.hadoop.fs.Path("/open/lines.txt");
    hdfs.files().create(new org.apache.hadoop.fs.Path("/open/empty.txt")).close();
    String web = "webhdfs://" + hdfs.webAddress() + "/open";
    try (var out = hdfs.files().create(file)) {
      for (int line = 0; line < 1000; line++) {
        out.writeBytes(line + "\n");
        if (line % 100 == 0) {
          out.hsync();
        }
      }
      pool.carpool("load", "lines", "hdfs://lake/open").failsSaying("lines.txt is still open");
      pool.carpool("load", "lines", web).failsSaying("lines.txt is still open");
    }
    assertThat(pool.carpool("load", "lines", web).succeeds().out()).contains("1,000 rows");
    assertThat(pool.carpool("load", "lines", "hdfs://lake/open").succeeds().out())
        .contains("1,000 rows");
  }

  @Test
  void aProgramsWritesToHdfsAreStagedAndRecorded() throws IOException {
    Path script = Path.of("src/test/resources/programs/writers.py").toAbsolutePath();

    pool.carpool("run", script, "--", "hdfs://lake/written", "/no/such/fate").succeeds();

    assertThat(hdfs.names("/written"))
        .containsExactly("checkpoints", "days", "lazy", "open", "pairs");
    assertThat(pool.report().job("writers").json().required("writes").findValuesAsText("target"))
        .contains(
            "hdfs://lake/written/days", "hdfs://lake/written/draft", "hdfs://lake/written/final");
  }

  @Test
  void everyBlockThatAProgramOrItsTasksOrAGetWritesToHdfsIsSynced() throws IOException {
    String script =
        """
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        rows = spark.range(100_000, numPartitions=1).selectExpr("sha2(string(id), 256)")
        rows.write.option("dfs.blocksize", 1 << 20).text("hdfs://lake/synced/frame")
        spark.sparkContext.range(6, numSlices=6).saveAsTextFile("hdfs://lake/synced/rdd")
        """;

    long before = hdfs.syncs();
    pool.carpool("run", pool.folder().write("synced.py", script)).succeeds();
    assertThat(hdfs.syncs() - before).isGreaterThanOrEqualTo(hdfs.blocksIn("/synced"));

    before = hdfs.syncs();
    pool.carpool("get", "synced", "hdfs://lake/fetched").succeeds();
    assertThat(hdfs.syncs() - before).isGreaterThanOrEqualTo(hdfs.blocksIn("/fetched"));
  }

  @Test
  void nestedJsonWithAHugeValueIsDescribedAndShuffled() {
    String huge = "x".repeat(6_000_000);
    pool.folder().write("events/empty.json", "");
    pool.folder().write("events/a.json", "{\"at\": {\"hub\": 1}, \"tags\": [\"" + huge + "\"]}\n");
    Path file = pool.folder().write("events/b.json", "{\"at\": {\"hub\": 2}}\n".repeat(3000));
    pool.carpool("load", "events", file.getParent()).succeeds();
    assertThat(describe("events").required("columns").findValuesAsText("type"))
        .containsExactly("struct<hub: bigint>", "array<string>");

    String query = "SELECT at.hub, count(*) n, max(tags)[0] tag FROM events GROUP BY 1";
    pool.run(4, pool.job("hubs", query));
    pool.oracle()
        .assertAnswers(pool.get("hubs"), "VALUES (1, 1, repeat('x', 6000000)), (2, 3000, NULL)");
  }

  @Test
  void aFileSystemThatCannotBeUsedIsExplained() {
    pool.carpool("load", "t", "s3a://bucket/t").failsSaying("s3a://bucket/t", "CARPOOL_CLASSPATH");
    pool.carpool("load", "t", "hdfs://localhost:1/t").failsSaying("service is up");
  }

  private JsonNode describe(String table) {
    return pool.carpool("tables", table, "--json").json();
  }

  private static String property(String name, String value) {
    return "<property><name>%s</name><value>%s</value></property>".formatted(name, value);
  }
}
