package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.Jars;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Every setting and option takes effect, or is refused with the reason. */
class SettingsTest {
  private static final Path PROGRAMS =
      Host.ROOT.resolve("system-tests/src/test/resources/programs");
  private static final String ZONE = "spark.sql.session.timeZone=";
  private static final String HOURS = "SELECT id, hour(time) AS hour FROM events ORDER BY id";

  private final TestPool pool = new TestPool("settings");

  @BeforeAll
  void start() {
    pool.up("--nodes", "0,3,0");
    String events = "SELECT i AS id, to_timestamp(3600 * i) AS time FROM range(3000) t(i)";
    pool.load(pool.oracle().makeTable("events", events), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void anSqlJobRunsAgainWithOtherSettingsAndItsReferenceHasThem() {
    Path job = pool.job("hours", HOURS);
    pool.carpool("run", job).succeeds();
    pool.carpool(
            "run", "--conf", ZONE + "Asia/Tokyo", "--conf", "spark.sql.shuffle.partitions=5", job)
        .succeeds();

    FileTree output = pool.get("hours");
    pool.oracle().assertAnswers(output, "SELECT id, (id + 9) % 24 FROM events");
    assertThat(output.files()).hasSize(5);
    output.assertIdenticalTo(pool.reference("hours"));
  }

  @Test
  void explainPlansWithTheSettings() {
    Path job = pool.job("joined", "SELECT a.id, b.time FROM events a JOIN events b USING (id)");
    Outcome explained =
        pool.carpool("explain", "--conf", "spark.sql.autoBroadcastJoinThreshold=-1", job);

    assertThat(explained.succeeds().out()).contains("to hash(");
  }

  @Test
  void aNightsSettingsReachItsSqlAndStreamingJobs() throws IOException {
    pool.folder().write("night/own.sql", HOURS);
    Path night =
        pool.folder()
            .write(
                "night/night.toml",
                """
                include = "own.sql"
                conf = { "spark.sql.session.timeZone" = "+01:00", "spark.sql.shuffle.partitions" = 7 }
                jobs.own = { conf = { "spark.sql.session.timeZone" = "+02:00" } }
                jobs.lines = { input = "events", mapper = "awk '$1 == 0'", reducer = "cat" }
                """);
    pool.carpool("run", "--conf", "spark.sql.shuffle.partitions=1", night).succeeds();

    pool.oracle().assertAnswers(pool.get("own"), "SELECT id, (id + 2) % 24 FROM events");
    FileTree lines = pool.get("lines");
    assertThat(lines.files()).hasSize(1);
    assertThat(Files.readString(lines.files().get(0))).isEqualTo("0\t1970-01-01 01:00:00\n");
  }

  @Test
  void whatWouldHaveNoEffectIsRefused() {
    Path job = pool.job("refused", HOURS);

    pool.carpool("run", "--conf", "spark.executor.memory=8g", job)
        .failsSaying("spark.executor.memory");
    pool.carpool("run", "--conf", "spark.driver.memory=2g", job)
        .failsSaying("only a Python script");
    pool.carpool("run", "--jars", job, job).failsSaying("cannot use shipped files");
    pool.carpool("run", job, "--", "2027-01-04").failsSaying("takes arguments");
    pool.carpool("connect", "--detach").failsSaying("--detach does not apply");
    Outcome misspelt = pool.carpool("run", "--conf", "spark.sql.session.timezone=CET", job);
    assertThat(misspelt.status()).isOne();
    assertThat(misspelt.err()).contains("no such setting");
  }

  @Test
  void aRunThatJoinsAJobSaysThatItsOptionsCannotChange() {
    Object[] stream = {"stream", "--detach", "waits", "--input", "events", "--mapper", "sleep 600"};
    pool.carpool(stream, "--coding", 1).succeeds();
    Outcome second = pool.carpool(stream, "--coding", 2).succeeds();
    pool.carpool("cancel", "waits").succeeds();

    assertThat(second.err()).contains("Joining waits", "--coding");
  }

  @Test
  void localPropertiesReachTasksAndARerunReusesTheirMaps() {
    Path ready = pool.folder().root().resolve("ready");
    Object[] run = {
      "run", "--conf", ZONE + "+03:00", PROGRAMS.resolve("properties.py"), "--", ready
    };
    assertThat(pool.carpool(run).failsSaying("was killed").status()).isOne();
    pool.folder().write("ready", "");
    Outcome second = pool.carpool(run).succeeds();

    assertThat(second.out())
        .isEqualTo(
            "oslo 3000\nbergen 3000\n[('bergen', 6, 'billing')]\nNone\nnorth\n1970-01-01 03:00:00\nretried\n");
    assertThat(pool.report().figure("maps_run")).as("those under another group").isEqualTo(2);
    assertThat(pool.report().figure("maps_reused")).isPositive();
    assertThat(second.err().lines().filter(line -> line.contains("to no effect")))
        .satisfiesExactly(
            note -> assertThat(note).contains("sets spark.executor.memory, spark.master, to"),
            note -> assertThat(note).contains("sets spark.sql.adaptive.enabled, to"));
  }

  @Test
  void aBuilderWrittenForAnotherClusterRunsUnchanged() {
    Path jar = Jars.build(PROGRAMS.resolve("CountLines.java"), pool.folder());
    Path rates = pool.folder().write("rates.txt", "25");
    Path hubs = pool.folder().write("hubs.txt", "oslo");
    Path out = pool.folder().root().resolve("built");
    Object[] run = {"run", "--files", jar + "," + rates, PROGRAMS.resolve("builder.py")};
    Outcome built = pool.carpool(run, "--", jar, rates + "," + hubs, out).succeeds();

    assertThat(built.out().lines()).containsExactly("prod", "['25', 'oslo']", "3");
    assertThat(built.err()).contains("sets spark.executor.extraJavaOptions, to no effect");
  }

  @Test
  void aProgramCannotAskForPackages() {
    Path script =
        pool.folder()
            .write(
                "packages.py",
                """
                from pyspark.sql import SparkSession
                SparkSession.builder.config("spark.jars.packages", "a:b:1").getOrCreate()
                """);

    pool.carpool("run", "--conf", "spark.jars.packages=a:b:1", script).failsSaying("--jars");
    Outcome inCode = pool.carpool("run", script);
    assertThat(inCode.status()).isOne();
    assertThat(inCode.err()).contains("cannot set spark.jars.packages", "--jars");
  }

  @Test
  void aMapReduceJobIsRefused() {
    Path jar = Jars.build(PROGRAMS.resolve("CountLines.java"), pool.folder());
    Path counted = pool.folder().root().resolve("counted");
    Outcome run = pool.carpool("run", jar, "--", pool.folder().write("lines", "a\n"), counted);

    assertThat(run.status()).isOne();
    assertThat(run.err()).contains("MapReduce job", "carpool stream");
    assertThat(counted).doesNotExist();
  }
}
