package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The same run id is a retry, and another id is new work. */
class RetriesTest {
  private static final String APPEND =
      """
      import sys
      from pyspark.sql import SparkSession
      SparkSession.builder.getOrCreate().table(sys.argv[1]).write.mode("append").saveAsTable(sys.argv[2])
      """;
  private static final int LATE = 4;

  private final TestPool pool = new TestPool("retries");

  @BeforeAll
  void start() {
    pool.up("--nodes", "0,3,0");
    load("grams", "1\n1\n");
    pool.folder().write("append.py", APPEND);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aRetryKeepsACompleteProgramUntilTheOutputThatItNeedsChanges() {
    load("scans", "a\nb\n");
    Path night =
        pool.folder()
            .write(
                "billing.toml",
                """
            jobs.picked.sql = "SELECT value FROM scans"
            jobs.billing = { file = "append.py", args = ["picked", "invoices"], needs = ["picked"] }
            jobs.summary.sql = "SELECT count(*) AS n FROM depots"
            """);
    pool.carpool("run", night).failsSaying("no table");
    String id = pool.carpool("history", "--json").json().at("/nights/0/run_id").asText();
    load("depots", "oslo\n");

    pool.carpool("run", night).failsSaying("create table invoices", "--run-id " + id, "new work");
    pool.carpoolUnder(List.of("env", "-C", "/"), "run", "--run-id", id, night).succeeds();
    assertThat(rowsOf("invoices")).isEqualTo(2);

    load("scans", "a\nb\nc\n");
    pool.carpool("run", "--run-id", id, night).failsSaying("another result", "--done billing");
    pool.carpool("run", "--run-id", id, "--keep", "billing", night).succeeds();
    assertThat(rowsOf("invoices")).isEqualTo(2);

    for (int sent = 0; sent < 2; sent++) {
      pool.carpool("run", "--run-id", id, "--redo", "billing", night).succeeds();
      assertThat(rowsOf("invoices")).isEqualTo(5);
    }
    pool.carpool("run", "--redo", "picked", night).failsSaying("no program or script");
  }

  @Test
  void aJobThatTheFirstAttemptNeverCameToHasThatAttemptsTime() {
    String jobs =
        """
        jobs.arrived.sql = "SELECT count(*) AS n FROM arrivals"
        jobs.stamped = { sql = "SELECT unix_millis(now()) < max(bigint(value)) AS early FROM arrivals", needs = ["arrived"] }
        """;
    Path night = pool.folder().write("stamps.toml", jobs);
    pool.carpool("run", "--run-id", "stamps", night).failsSaying("no table");
    load("arrivals", System.currentTimeMillis() + "\n");

    pool.carpool("run", "--run-id", "stamps", night).succeeds();

    pool.oracle().assertAnswers(pool.get("stamped"), "SELECT true AS early");
  }

  @Test
  void aProgramAndTheJobThatNeedsItHaveTheFirstAttemptsTimeOnRequest() {
    Object[] run = failedIngest("spark", "F.current_timestamp()");
    long retriedAtMillis = System.currentTimeMillis();

    pool.carpool(run, "--clock", "run").succeeds();

    pool.oracle().assertAnswers(pool.get("mart_spark"), "SELECT 2::BIGINT AS seen");
    String check =
        "SELECT count(DISTINCT at) AS stamps, unix_millis(max(at)) < %d AS early FROM raw_spark";
    pool.carpool("run", pool.job("stamps", check.formatted(retriedAtMillis))).succeeds();
    pool.oracle().assertAnswers(pool.get("stamps"), "SELECT 2::BIGINT AS stamps, true AS early");
  }

  @Test
  void aProgramAndTheJobThatNeedsItHaveTheRealTimeWhateverItsCodeSays() {
    Object[] run = failedIngest("python", "F.lit(getattr(datetime.datetime, 'n' + 'ow')())");

    pool.carpool(run).succeeds();

    pool.oracle().assertAnswers(pool.get("mart_python"), "SELECT 2::BIGINT AS seen");
  }

  @Test
  void theRealClockCanBeAskedFor() {
    Object[] run = failedIngest("asked", "F.lit(datetime.datetime.now())");

    pool.carpool(run, "--clock", "real").succeeds();

    pool.oracle().assertAnswers(pool.get("mart_asked"), "SELECT 2::BIGINT AS seen");
  }

  @Test
  void aStreamStampsItsRowsWithTheClockOfItsRetry() {
    String program =
        """
        import sys
        from pyspark.sql import SparkSession, functions as F
        rows = SparkSession.builder.getOrCreate().readStream.schema("id long").json(sys.argv[1])
        stream = rows.withColumn("at", F.current_timestamp()).writeStream.trigger(availableNow=True)
        stream = stream.foreachBatch(lambda rows, _: rows.write.mode("append").saveAsTable("streamed"))
        stream.option("checkpointLocation", sys.argv[1] + ".checkpoint").start().awaitTermination()
        """;
    pool.folder().write("stream.py", program);
    String jobs =
        """
        jobs.stream = { file = "stream.py", args = ["%s"], restartable = true }
        jobs.fresh = { sql = "SELECT count_if(at <= now()) AS seen FROM streamed", needs = ["stream"] }
        """;
    Path landing = pool.folder().root().resolve("landing");
    Path night = pool.folder().write("stream.toml", jobs.formatted(landing));
    pool.carpool("run", "--run-id", "stream", night).failsSaying("landing");
    pool.folder().write("landing/0.json", "{\"id\": 1}\n");

    pool.carpool("run", "--run-id", "stream", "--clock", "run", night).succeeds();

    pool.oracle().assertAnswers(pool.get("fresh"), "SELECT 1::BIGINT AS seen");
  }

  @Test
  void onALaterDateAQueryComputesWithTheClockOnlyOnceTheUserHasChosenOne() {
    Path zone = pool.folder().root().resolve("zone");
    String program =
        """
        from pyspark.sql import SparkSession
        zone = open("%s").read()
        spark = SparkSession.builder.getOrCreate()
        spark.conf.set("spark.sql.session.timeZone", zone)
        spark.sql("SELECT current_" + "date() AS day").write.saveAsTable("days")
        """;
    pool.folder().write("days.py", program.formatted(zone));
    String jobs =
        """
        jobs.opening.file = "%s"
        jobs.day_of_program = { file = "days.py", needs = ["opening"] }
        jobs.day_of_sql = { file = "day.sql", needs = ["opening"] }
        jobs.stamp_of_sql = { sql = "SET spark.sql.session.timeZone=%s; SELECT now() AS at", needs = ["opening"] }
        """;
    Path opening = pool.folder().write("opening.py", "open('%s')".formatted(zone));
    Path night = pool.folder().write("days.toml", jobs.formatted(opening, "UTC"));
    pool.folder().write("day.sql", "SELECT 1 AS n");
    pool.carpool("run", "--run-id", "days", night).failsSaying("FileNotFoundError");
    // In this zone a day begins between the first attempt and its retry.
    long midnight = Instant.now().getEpochSecond() + 2;
    var offset = ZoneOffset.ofTotalSeconds(Math.floorMod(43_200 - midnight, 86_400) - 43_200);
    LocalDate day = LocalDate.ofInstant(Instant.ofEpochSecond(midnight - 1), offset);
    pool.folder().write("zone", offset.getId());
    pool.folder().write("days.toml", jobs.formatted(opening, offset));
    String sql = "SET spark.sql.session.timeZone=%s; SELECT current_date() AS day";
    pool.folder().write("day.sql", sql.formatted(offset));
    Meanwhile.await("midnight", () -> Instant.now().getEpochSecond() >= midnight);

    pool.carpool("run", "--run-id", "days", night).failsSaying("2 of 4 jobs failed");
    for (String job : List.of("day_of_program", "day_of_sql")) {
      pool.carpool("show", job).failsSaying("began on " + day, "--clock run", "--clock real");
    }
    pool.carpool("run", "--run-id", "days", "--clock", "run", night).succeeds();

    for (String job : List.of("day_of_program", "day_of_sql")) {
      pool.oracle().assertAnswers(pool.get(job), "SELECT DATE '%s' AS day".formatted(day));
    }
  }

  /** Gives the command of a night whose program has appended one stamp, and then failed. */
  private Object[] failedIngest(String name, String stamp) {
    Path late = pool.folder().write(name + ".late", "");
    String program =
        """
        import datetime, os
        from pyspark.sql import SparkSession, functions as F
        rows = SparkSession.builder.getOrCreate().range(1).select(%s.alias("at"))
        rows.write.mode("append").saveAsTable("raw_%s")
        assert not os.path.exists("%s")
        """;
    pool.folder().write(name + "_stamps.py", program.formatted(stamp, name, late));
    String jobs =
        """
        jobs.ingest_%1$s = { file = "%1$s_stamps.py", restartable = true }
        jobs.mart_%1$s = { sql = "SELECT count_if(at <= now()) AS seen FROM raw_%1$s", needs = ["ingest_%1$s"] }
        """;
    Object[] run = {
      "run", "--run-id", name, pool.folder().write(name + ".toml", jobs.formatted(name))
    };
    pool.carpool(run).failsSaying("AssertionError");
    pool.folder().resolve(name + ".late").delete();
    return run;
  }

  @Test
  void aNightThatWaitedPastMidnightIsRetriedForItsOwnDate() {
    String slow = "jobs.dated = { input = 'grams', mapper = 'sleep 10' }";
    pool.carpool("run", "--detach", pool.folder().write("slow.toml", slow)).succeeds();
    Path night = pool.folder().write("dated.toml", "jobs.dated.sql = \"SELECT '${today}' AS day\"");
    var lateEvening =
        List.of("faketime", "-m", "--exclude-monotonic", "-f", "@2020-01-04 23:59:50");
    pool.carpoolUnder(lateEvening, "run", night).succeeds();
    String id = pool.carpool("history", "--json").json().at("/nights/0/run_id").asText();
    FileTree first = pool.folder().resolve("first date");
    pool.carpool("get", "dated", first.root()).succeeds();

    pool.carpool("run", "--run-id", id, night).succeeds();

    pool.get("dated").assertIdenticalTo(first);
  }

  @Test
  void theRunAfterALateNightIsNewWorkUnlessItHasTheSameId() {
    Path night =
        pool.folder()
            .write(
                "hourly.toml",
                """
            deadline = "1s"
            jobs.snapshot = { file = "append.py", args = ["grams", "snapshots"] }
            """);

    assertThat(pool.carpool("run", "--run-id", "noon", night).status()).isEqualTo(LATE);
    pool.carpool("run", "--run-id", "noon", night);
    assertThat(rowsOf("snapshots")).isEqualTo(2);

    assertThat(pool.carpool("run", night).status()).isEqualTo(LATE);
    assertThat(rowsOf("snapshots")).isEqualTo(4);
  }

  @Test
  void aLateRetryRepeatsNoWriteAndLeavesTheLaterRunIfItIsRefused() {
    String jobs =
        """
        jobs.charge = { file = "append.py", args = ["grams", "charges"] }
        jobs.copy = { file = "append.py", args = ["cities", "copies"], needs = { first = "charge" } }
        jobs.one.sql = "SELECT 1 AS n"
        """;
    Path night = pool.folder().write("charges.toml", jobs);
    Path edited = pool.folder().write("edited.toml", jobs.replace("charges", "edited"));
    pool.carpool("run", "--run-id", "monday", night).failsSaying("cities");
    load("cities", "oslo\n");
    pool.carpool("run", "--run-id", "tuesday", night).succeeds();

    pool.carpool("run", "--run-id", "monday", edited).failsSaying("a later run", "--redo charge");
    pool.carpool("run", "--run-id", "tuesday", "--keep", "charge", edited).succeeds();
    pool.get("charge");

    pool.carpool("run", "--run-id", "monday", night).failsSaying("copy (run tuesday)", "--replace");
    pool.carpool("get", "charge", pool.folder().root().resolve("kept"), "--night", "tuesday")
        .succeeds();

    for (String day : List.of("monday", "tuesday")) {
      pool.carpool("run", "--run-id", day, "--replace", night).succeeds();
      assertThat(List.of(rowsOf("charges"), rowsOf("copies"))).containsExactly(4L, 2L);
    }
    pool.carpool("show", "charge").failsSaying("a later run has replaced its output");
    pool.carpool("report").succeeds();
  }

  @Test
  void theCommandOfAnEarlierCompleteNightLeavesTheLaterOutput() {
    Path program = pool.folder().write("bills.py", APPEND);
    for (String day : List.of("monday", "tuesday")) {
      pool.carpool("run", "--run-id", day, program, "--", "grams", "bills").succeeds();
    }

    pool.carpool("run", "--run-id", "monday", program, "--", "grams", "bills")
        .failsSaying("bills (run tuesday)", "nothing to run");

    assertThat(rowsOf("bills")).isEqualTo(4);
    pool.carpool("get", "bills", pool.folder().root().resolve("bills"), "--night", "tuesday")
        .succeeds();
  }

  @Test
  void aMapperSeesAChangedFileUnlessItsJobIsRetried() throws IOException {
    Path rate = pool.folder().write("rate", "5\n");
    Object[] fees = {"stream", "fees", "--input", "grams", "--mapper", "cat " + rate};
    pool.carpool(fees).succeeds();

    pool.folder().write("rate", "7\n");
    pool.carpool(fees).succeeds();
    assertThat(lines(pool.get("fees"))).containsOnly("7");

    pool.folder().write("rate", "8\n");
    pool.carpool(fees, "--run-id", "monday").succeeds();
    pool.folder().write("rate", "9\n");
    pool.carpool(fees, "--run-id", "monday").succeeds();
    assertThat(lines(pool.get("fees"))).containsOnly("8");
  }

  @Test
  void aFailedStreamingJobMapsAgainWithoutAnId() throws IOException {
    Path rate = pool.folder().write("checked-rate", "500\n");
    Object[] checked = {
      "stream",
      "checked",
      "--input",
      "grams",
      "--mapper",
      "cat " + rate,
      "--reducer",
      "awk '$1 > 9 { exit 1 } 1'"
    };
    pool.carpool(checked).failsSaying("checked failed");

    pool.folder().write("checked-rate", "7\n");
    pool.carpool(checked).succeeds();

    assertThat(lines(pool.get("checked"))).containsOnly("7");
  }

  @Test
  void sqlRunsAnewOnlyIfItCallsCode() {
    Path rate = pool.folder().write("sql-rate", "5\n");
    String piped =
        "SELECT TRANSFORM(value) USING 'cat >/dev/null; cat %s' AS (rate INT) FROM grams"
            .formatted(rate);
    Object[] run = {
      "run",
      "--conf",
      "spark.carpool.sql.allowCode=true",
      pool.job("in_view", "CREATE TEMP VIEW v AS " + piped + "; SELECT max(rate) AS rate FROM v"),
      pool.job("in_cache", "CACHE TABLE c AS " + piped + "; SELECT max(rate) AS rate FROM c"),
      pool.job("in_subquery", "SELECT (SELECT max(rate) FROM (" + piped + ")) AS rate"),
      pool.job(
          "reflects",
          "SELECT DISTINCT try_reflect('java.lang.System', 'getenv', value) AS v FROM grams"),
      pool.job("plain", "SELECT DISTINCT value FROM grams")
    };
    pool.carpool(run).succeeds();

    pool.folder().write("sql-rate", "7\n");
    pool.carpool(run).succeeds();

    for (String job : List.of("in_view", "in_cache", "in_subquery")) {
      pool.oracle().assertAnswers(pool.get(job), "SELECT 7 AS rate");
    }
    assertThat(pool.report().job("reflects").figure("maps_run")).isPositive();
    assertThat(pool.report().job("plain").figure("maps_run")).isZero();
  }

  @Test
  void anotherPersonsOutputIsReplacedOnlyOnRequest() {
    runAs("ann", pool.job("daily", "SELECT 1 AS n")).succeeds();
    Path bobs = pool.job("daily", "SELECT 2 AS n");

    runAs("bob", bobs).failsSaying("daily (submitted by ann)", "--replace");
    pool.oracle().assertAnswers(pool.get("daily"), "SELECT 1 AS n");

    runAs("bob", "--replace", bobs).succeeds();
    pool.oracle().assertAnswers(pool.get("daily"), "SELECT 2 AS n");
  }

  @Test
  void aNightFailsIfAnotherTakesItsJobOverWithLaterTables() throws IOException {
    load("parcels", "a\n");
    Path gate = pool.folder().write("parcels.gate", "");
    String jobs =
        """
        jobs.listed = { input = "parcels", mapper = "touch %1$s.reached; while [ -e %1$s ]; do sleep 0.1; done; cat" }
        jobs.%2$s.sql = "SELECT count(*) AS n FROM parcels"
        """;
    Path early = pool.folder().write("early.toml", jobs.formatted(gate, "counted_early"));
    Path late = pool.folder().write("late.toml", jobs.formatted(gate, "counted_late"));
    var run = CompletableFuture.supplyAsync(() -> pool.carpool("run", early));
    try {
      Meanwhile.await("the gate", () -> Files.exists(Path.of(gate + ".reached")) || run.isDone());
      load("parcels", "a\nb\n");
      pool.carpool("run", "--replace", "--detach", late).succeeds();
    } finally {
      Files.delete(gate);
    }

    run.join().failsSaying("listed failed: another run replaced it");
  }

  @Test
  void anEmptyIdIsRefused() {
    pool.carpool("run", "--run-id", "", pool.job("any", "SELECT 1")).failsSaying("--run-id needs");
  }

  private Outcome runAs(String user, Object... arguments) {
    return pool.carpoolUnder(List.of("env", "CARPOOL_USER=" + user), "run", arguments);
  }

  private void load(String table, String lines) {
    pool.carpool("load", table, pool.folder().write(table + ".txt", lines)).succeeds();
  }

  private long rowsOf(String table) {
    return pool.carpool("tables", "--json")
        .json()
        .required("tables")
        .valueStream()
        .filter(it -> it.required("name").asText().equals(table))
        .mapToLong(it -> it.required("rows").asLong())
        .sum();
  }

  private static List<String> lines(FileTree output) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : output.files()) {
      if (file.getFileName().toString().startsWith("part-")) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }
}
