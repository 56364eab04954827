package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.Jars;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Two tenants each have a jar and a script. They use the same names for different settings, tables,
 * credentials, services and files. See journal/state-between-jobs.md.
 */
class TenantsTest {
  private static final Path SOURCE =
      Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/Tenant.java");

  private static final Map<String, String> SERVICES =
      Map.of(
          "java.sql.Driver", "Tenant$OwnDriver",
          "org.apache.hadoop.fs.FileSystem", "Tenant$Store",
          "org.apache.hadoop.io.compress.CompressionCodec", "Tenant$Codec",
          "org.apache.spark.sql.jdbc.JdbcConnectionProvider", "Tenant$Connections");

  private static final String SCHEMA =
      "<schema xmlns='http://www.w3.org/2001/XMLSchema'><element name='%s'/></schema>";

  /**
   * Its first query shows whatever an earlier script has left in its process. Its function is
   * Hive's, since a process is not handed on after one that the user wrote.
   */
  private static final String SCRIPT =
      """
      SELECT current_database(), '${left}', 1 / 0 IS NULL;
      CREATE DATABASE IF NOT EXISTS %1$s;
      USE %1$s;
      SET left=%1$s;
      SET spark.sql.ansi.enabled=true;
      DECLARE owner = '%1$s';
      CREATE TEMPORARY FUNCTION own AS 'org.apache.hadoop.hive.ql.udf.generic.GenericUDFLower';
      CREATE TABLE IF NOT EXISTS scans (a STRING, b STRING) ROW FORMAT DELIMITED FIELDS TERMINATED BY ','
        LOCATION '%2$s' TBLPROPERTIES ('serialization.null.format' = '%1$s');
      CREATE GLOBAL TEMPORARY VIEW shared AS SELECT * FROM scans;
      SELECT *, owner, own('%1$S'), hour(timestamp_seconds(0)) FROM global_temp.shared;
      """;

  private static final String SEEN_BY_A_JAR =
      """
      Avro's class is its own: true
      Hive's day: 9
      Hive's time: 2027-01-04 12:00:00
      Joda's zone is its own: true
      ORC's keys: [%1$s]
      Parquet's key: %1$s
      a future's loader is its own: true
      a method reference's zone is its own: true
      a parallel collection's threads are its own: true
      codec: %1$s
      database: [[%1$s]]
      driver: %1$s
      file system: %1$s %1$s
      json4s's class is its own: true
      valid rows: [24]
      """;

  /**
   * @param printed what it prints on a fresh pool
   */
  private record Job(String printed, List<Object> arguments) {}

  private final TestPool pool = new TestPool("tenants");

  @Test
  void jobsGiveWhatTheyGiveOnAFreshPoolInTurnAndAtOnce() throws Exception {
    String warehouse = pool.folder().resolve("warehouse").root().toString();
    try (pool;
        var metastore = new ThriftMetastore(pool.folder().resolve("metastore"), warehouse)) {
      pool.carpool("up", "--nodes", "0,3,0").succeeds();
      List<Job> lima = jobsOf("lima", "America/Lima", "NULL\ttokyo\tlima\tlima\t19\n", metastore);
      List<Job> tokyo = jobsOf("tokyo", "Asia/Tokyo", "lima\tNULL\ttokyo\ttokyo\t9\n", metastore);

      // A jar between the two scripts would end the process that the second is to take over.
      Stream.of(lima.get(0), lima.get(1), tokyo.get(1), tokyo.get(0)).forEach(this::check);

      Stream.concat(lima.stream(), tokyo.stream())
          .map(job -> CompletableFuture.runAsync(() -> check(job), it -> new Thread(it).start()))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void check(Job job) {
    var run = pool.carpool("run", job.arguments().toArray());
    assertThat(run.succeeds().out()).isEqualTo(job.printed());
  }

  private List<Job> jobsOf(String name, String zone, String row, ThriftMetastore metastore)
      throws IOException {
    FileTree folder = pool.folder().resolve(name);
    SERVICES.forEach((kind, own) -> folder.write("Tenant-classes/META-INF/services/" + kind, own));
    Path source = folder.write("Tenant.java", Files.readString(SOURCE).replace("nobody", name));
    Path jar = Files.move(Jars.build(source, folder), folder.root().resolve(name + ".jar"));
    Path scans = pool.folder().write("scans/all.csv", "lima,tokyo\n").getParent();
    return List.of(
        new Job(
            SEEN_BY_A_JAR.formatted(name),
            List.of(
                "--conf=spark.hadoop.fs.depot.user=" + name,
                "--conf=spark.hadoop.depot.zone=" + zone,
                "--files=" + folder.write("row.xsd", SCHEMA.formatted(name)),
                jar)),
        new Job(
            "default\tnothing\ttrue\n" + row,
            List.of(
                "--conf=spark.hadoop.hive.metastore.uris=" + metastore.uri(),
                "--conf=spark.sql.session.timeZone=" + zone,
                "--conf=spark.sql.ansi.enabled=false",
                "--set=left=nothing",
                pool.job(name + "_script", SCRIPT.formatted(name, scans)))));
  }
}
