package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.Host;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Nights whose jobs read each other's outputs, as a scheduler would run them. */
class NightFileTest {
  private static final String CHAIN =
      """
      deadline = "2h"
      parameters.below = 100
      jobs.sizes.sql = "SELECT parcel, count(*) AS scans FROM parcels GROUP BY parcel"

      [jobs.small]
      needs = ["sizes"]
      input = "sizes"
      mapper = "awk '$1 < ${below} { print $2 }'"
      reducer = "uniq -c"

      [jobs.total]
      needs = { lines = "small" }
      sql = "SELECT sum(int(split(trim(value), ' ')[0]) * int(split(trim(value), ' ')[1])) AS scans FROM lines"
      """;

  private final TestPool pool = new TestPool("night-file");

  @BeforeAll
  void start() {
    pool.up("--nodes", "3,0,0");
    pool.load(Parcels.table(pool.oracle(), "parcels", 200_000, 0), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void thePoolRunsAChainByItselfAndARerunRedoesOnlyWhatChanged() {
    Path chain = pool.folder().write("chain.toml", CHAIN);
    String first = pool.carpool("run", "--detach", chain).succeeds().out().strip();
    Meanwhile.await("the night to end", () -> !lastNight().get("state").asText().equals("running"));
    assertThat(lastNight().get("state").asText()).isEqualTo("complete");
    pool.oracle()
        .assertAnswers(pool.get("total"), "SELECT count(*) FROM parcels WHERE parcel < 100");
    pool.get("small").assertIdenticalTo(pool.reference("small"));

    pool.carpool("run", chain, "--set", "below=500").succeeds();
    pool.oracle()
        .assertAnswers(pool.get("total"), "SELECT count(*) FROM parcels WHERE parcel < 500");
    assertThat(pool.report().job("sizes").figure("maps_run")).isZero();
    Report earlier = new Report(pool.carpool("report", "--json", first).json());
    assertThat(earlier.job("sizes").figure("maps_run")).isPositive();
  }

  @Test
  void aJobThatShufflesAnOutputIsCodedFromItsTwoCopiesAsExplainSays() {
    Path night =
        pool.folder()
            .write(
                "coded.toml",
                """
                jobs.sealed.sql = "SELECT id, parcel, md5(string(id)) AS seal FROM parcels DISTRIBUTE BY id"
                [jobs.ordered]
                needs = "sealed"
                sql = "SELECT id, lag(seal) OVER (PARTITION BY parcel ORDER BY id) AS before FROM sealed"
                """);
    pool.carpool("run", "--coding", 2, night).succeeds();

    Report job = pool.report().job("ordered");
    long measured = job.figure("shuffle_bytes");
    assertThat(job.figure("uncoded_shuffle_bytes")).isGreaterThan(2 * measured);
    assertThat(measured).isLessThan(job.figure("computed_shuffle_bytes") * 3 / 2);
    pool.get("ordered").assertIdenticalTo(pool.reference("ordered"));
    JsonNode explained = pool.carpool("explain", "--json", "--coding", 2, "ordered").json();
    assertThat(explained.at("/jobs/0/shuffles/0/predicted_bytes").asLong())
        .isCloseTo(measured, withinPercentage(20));
  }

  @Test
  void twoDatesOfOneNightTakeTurnsAndEachGetsItsOwnRows() {
    Path said = pool.folder().write("tuesday.log", "");
    Path night =
        pool.folder()
            .write(
                "dated.toml",
                """
                name = "dated ${day}"
                parameters.day = 0
                jobs.day.sql = "SELECT ${day} AS day"
                jobs.slow = { needs = "day", input = "day", mapper = "until [ -e %s/go ]; do sleep 0.2; done; sleep 5; cat" }
                """
                    .formatted(pool.folder().root()));
    var monday =
        CompletableFuture.supplyAsync(
            () -> {
              pool.carpool("run", night, "--set", "day=1").succeeds();
              return pool.get("slow");
            });
    Meanwhile.await(
        "the first night", () -> pool.carpool("history", "--last", 1).out().contains("dated 1"));
    // A night that comes after the first one's client has gone need not wait, so that is held up.
    List<String> logged = List.of("sh", "-c", "exec \"$@\" 2>'%s'".formatted(said), "sh");
    var tuesday =
        CompletableFuture.supplyAsync(
            () -> pool.carpoolUnder(logged, "run", night, "--set", "day=2"),
            task -> new Thread(task).start());
    try {
      Meanwhile.await(
          "the second night to wait",
          () -> Unchecked.call(() -> Files.readString(said)).contains("Waiting for night"));
    } finally {
      pool.folder().write("go", "");
    }
    tuesday.join().succeeds();

    assertThat(monday.join().files().get(0)).hasContent("1");
    assertThat(pool.carpool("show", "slow").out()).isEqualTo("2\n");
    pool.carpool("get", "--night", "dated 1", "slow", pool.folder().root().resolve("late"))
        .failsSaying("slow now belongs to night");
  }

  @Test
  void getAndCancelFindEachNightOfARunId() {
    Path waiting = pool.folder().write("waiting.py", "import time\ntime.sleep(600)");
    pool.carpool("run", "--run-id", "both", pool.job("early", "SELECT 1 AS n")).succeeds();
    pool.carpool("run", "--run-id", "both", "--detach", waiting).succeeds();
    pool.carpool("run", "--run-id", "both", pool.job("late", "SELECT 2 AS n")).succeeds();

    assertThat(pool.carpool("cancel", "--night", "both").out()).isEqualTo("cancelled waiting\n");
    pool.carpool("get", "--night", "both", "early", pool.folder().root().resolve("early-rows"))
        .succeeds();
  }

  @Test
  void showPrintsTheFirstRowsOfATableOrOfText() {
    run("""
        jobs.ranked.sql = "SELECT id FROM parcels WHERE id < 50 ORDER BY id"
        jobs.tagged = { needs = "ranked", input = "ranked", mapper = "sed s/^/p/" }
        jobs.due.sql = "SELECT array(TIMESTAMP '2026-03-01 00:30:00') AS due"
        jobs.due.conf = { "spark.sql.session.timeZone" = "Europe/Oslo" }
        """)
        .succeeds();
    assertThat(pool.carpool("show", "--rows", 2, "ranked").succeeds().out())
        .containsIgnoringWhitespaces("+---+ |id| +---+ |0| |1| +---+ only showing top 2");
    assertThat(pool.carpool("show", "--rows", 2, "tagged").succeeds().out()).isEqualTo("p0\np1\n");
    assertThat(pool.carpool("show", "due").succeeds().out())
        .contains("2026-03-01 00:30:00", "shown in Europe/Oslo");
  }

  @Test
  void aFailureReachesTheJobsThatNeedItAndNoOthers() {
    Outcome night =
        run(
            """
            jobs.typo.sql = "SELECT parcle FROM parcels"
            jobs.child = { needs = "typo", sql = "FROM typo" }
            jobs.grandchild = { needs = "child", sql = "FROM child" }
            jobs.apart.sql = "SELECT 1 AS one"
            """);
    night.failsSaying("3 of 4 jobs failed", "it needs the output of child, which failed");
    assertThat(night.status()).isEqualTo(1);
    assertThat(pool.carpool("logs", "typo").out()).contains("parcle");
  }

  @Test
  void aLateNightHasItsOwnStatus() {
    assertThat(run("deadline = '2001-01-01T06:00'\njobs.late.sql = 'SELECT 1 AS one'").status())
        .isEqualTo(4);
  }

  @Test
  void aClientWithAWrongClockNeitherMissesNorHidesADeadline() {
    assumeTrue(Host.FAKES_TIME, "needs faketime");
    String job = "\njobs.skewed.sql = 'SELECT 1 AS one'";
    Path easy = pool.folder().write("easy.toml", "deadline = '1h'" + job);
    Path impossible = pool.folder().write("impossible.toml", "deadline = '0s'" + job);

    assertThat(runWithClock("-5h", easy).status()).isZero();
    assertThat(pool.report().job("skewed").figure("seconds")).isLessThan(3600);
    assertThat(runWithClock("+5h", impossible).status()).isEqualTo(4);
  }

  @Test
  void rowsFromALoaderWhoseClockIsBehindAreNotDroppedAsOld() {
    assumeTrue(Host.FAKES_TIME, "needs faketime");
    Path rows = pool.folder().write("fresh.txt", "a line\n");
    pool.carpoolUnder(
            List.of("faketime", "-m", "--exclude-monotonic", "-f", "-30d"), "load", "fresh", rows)
        .succeeds();

    Outcome drop = pool.carpool("drop", "fresh", "--before", LocalDate.now().minusDays(7));
    assertThat(drop.succeeds().out()).contains("dropped 0 of 1 segments");
  }

  private Outcome runWithClock(String offset, Path night) {
    return pool.carpoolUnder(
        List.of("faketime", "-m", "--exclude-monotonic", "-f", offset), "run", "--again", night);
  }

  @Test
  void aJobThatKillsDriversWhileItIsPlannedFailsAlone() {
    run("""
        jobs.deadly.sql = "SELECT size(array_repeat(1, 2000000000)) AS huge"
        jobs.innocent.sql = "SELECT count(*) AS scans FROM parcels"
        """)
        .failsSaying("1 of 2 jobs failed", "deadly failed: 3 drivers ended while they planned it");
  }

  /** Unless planning folds it, the driver builds the pattern as it generates the stage's code. */
  @Test
  void aJobThatKillsDriversWhileItRunsFailsAlone() {
    run("""
        jobs.fatal.sql = "SELECT id FROM parcels WHERE string(id) RLIKE repeat('x', 2000000000)"
        jobs.fatal.conf = { "spark.sql.optimizer.excludedRules" = "org.apache.spark.sql.catalyst.optimizer.ConstantFolding" }
        jobs.bystander.sql = "SELECT parcel, max(id) AS last FROM parcels GROUP BY parcel"
        """)
        .failsSaying("1 of 2 jobs failed", "fatal failed: drivers kept ending while they ran it");
  }

  @Test
  void explainPredictsEachShuffleAndSaysWhyOneIsUncoded() {
    Path job = pool.job("buckets", Parcels.job("parcels"));
    JsonNode shuffles =
        pool.carpool("explain", "--json", "--coding", 2, job).json().at("/jobs/0/shuffles");
    long measured = pool.run(2, job).figure("shuffle_bytes");

    assertThat(shuffles.findValuesAsText("coding")).containsExactly("2", "1");
    assertThat(shuffles.at("/0/predicted_bytes").asLong())
        .isCloseTo(measured, withinPercentage(20));
    assertThat(shuffles.at("/1/uncoded_reason").asText()).contains("not a table");
  }

  private Outcome run(String night) {
    return pool.carpool("run", pool.folder().write("night.toml", night));
  }

  private JsonNode lastNight() {
    return pool.carpool("history", "--json", "--last", 1).json().required("nights").required(0);
  }
}
