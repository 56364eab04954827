package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.Python;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** P5: stage files that no job uses are kept for a rerun, until a disk needs the room. */
class UnusedStagesTest {
  /** Its shuffle takes two thirds of each disk, and then it fails. */
  private static final String RUNAWAY =
      """
      SELECT raise_error('a bad row ' || h) IS NULL AS n
      FROM (SELECT /*+ REPARTITION(h) */ xxhash64(seal, i) AS h FROM parcels LATERAL VIEW explode(sequence(1, 120)) AS i)""";

  private final TestPool pool = new TestPool("unused-stages");

  @BeforeAll
  void start() {
    String small = "classes.small = { count = 3, cores = 1, disk = \"40m\" }";
    pool.up("--pool", pool.folder().write("pool.toml", small));
    pool.load(Parcels.table(pool.oracle(), "parcels", 50_000, 0), 2);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aFailedJobsMapsOutlastOtherNightsAndAnotherJobWithTheSameStage() {
    assertThat(stream("billing", "cat").status()).isOne();
    pool.run(2, pool.job("look", "SELECT count(*) AS n FROM parcels"));
    pool.folder().write("billing.ready", "");
    stream("billing", "cat").succeeds();
    assertThat(pool.report().figure("maps_run")).isZero();

    String numbered = "SELECT row_number() OVER (PARTITION BY seal ORDER BY id) AS n FROM parcels";
    String inverses = "SELECT 1 / (n - %d) AS inverse FROM (" + numbered + ")";
    Path broken = pool.job("broken", inverses.formatted(1));
    assertThat(pool.carpool("run", "--coding", 2, broken).status()).isOne();
    pool.run(2, pool.job("probe", inverses.formatted(-1)));
    Report mended = pool.run(2, pool.job("broken", inverses.formatted(0)));
    assertThat(mended.figure("maps_run")).isZero();
    assertThat(mended.figure("maps_reused")).isPositive();
  }

  @Test
  void unusedStagesMakeRoomForJobsAndLoadsAndTheRerunSaysSo() {
    String random = "sed \"s/$/ $(od -An -N8 -tx8 /dev/urandom)/\"";
    assertThat(stream("evicted", random).status()).isOne();
    var runaway = pool.carpool("run", "--coding", 1, pool.job("runaway", RUNAWAY));
    assertThat(runaway.status()).isOne();
    assertThat(runaway.err()).contains("a bad row");

    for (int millions = 2; millions <= 3; millions++) {
      pool.load(Parcels.table(pool.oracle(), "day" + millions, millions * 1_000_000, 0), 2);
      pool.carpool("drop", "day" + millions).succeeds();
    }

    pool.folder().write("evicted.ready", "");
    stream("evicted", random).succeeds();
    assertThat(pool.report().job("evicted").json().required("notes").toString())
        .contains("were given up on small", "because the disk needed the room")
        .doesNotContain("started again");
  }

  @Test
  void aRestartedProgramFindsTheMapsOfItsEarlierStepsButDrawsNewNumbers() {
    Path script = Path.of("src/test/resources/programs/steps.py").toAbsolutePath();
    pool.folder().write("steps/ids.csv", "1\n2\n");
    Path scans = pool.folder().write("steps/scans.json", "{\"id\": 1}\n{\"id\": \"unknown\"}\n");

    Outcome run = pool.carpool("run", "--restartable", script, "--", scans.getParent());

    assertThat(run.succeeds().out())
        .isEqualTo("mapped again: ['random', 'uuid']\ncounted once: True\n");
  }

  @Test
  void aTryThatSkipsAStepByItsOwnNotesDrawsOtherNumbersForTheNext() {
    Path script = Path.of("src/test/resources/programs/skipping.py").toAbsolutePath();

    Outcome run = pool.carpool("run", "--restartable", script, "--", pool.folder().root());

    assertThat(run.succeeds().out()).isEqualTo("drawn twice: []\n");
  }

  @Test
  void aRerunAfterTheProgramsOwnFailureMapsAgainOnlyWhatGotTodaysDate() {
    keepClearOfMidnight();
    assertThat(rerunOn("dates", "2026-03-01 08:30:00\n")).isEqualTo("later: [False, False]\n");
    assertThat(pool.report().figure("maps_run")).isZero();
    assertThat(pool.report().figure("maps_reused")).isPositive();

    // In every second it is midnight at one of these offsets.
    String times =
        IntStream.range(-12 * 3600, 12 * 3600)
            .mapToObj(seconds -> "08:30:00" + ZoneOffset.ofTotalSeconds(seconds) + "\n")
            .collect(Collectors.joining());
    assertThat(rerunOn("times", times)).isEqualTo("later: [True, True]\n");
  }

  @Test
  void aRerunAfterACancelReusesTheMapsThatParsedTimestamps() {
    keepClearOfMidnight();
    Path script = Path.of("src/test/resources/programs/parsing.py").toAbsolutePath();
    Path folder = pool.folder().write("cancelled/times.csv", "2026-03-02 08:30:00\n").getParent();
    pool.carpool("run", "--coding", 1, "--detach", script, "--", folder).succeeds();
    Meanwhile.await("its queries", () -> folder.resolve("sums.json").toFile().length() > 0);
    pool.carpool("cancel", "parsing").succeeds();

    pool.carpool("run", "--coding", 1, script, "--", folder).succeeds();

    assertThat(pool.report().figure("maps_run")).isZero();
    assertThat(pool.report().figure("maps_reused")).isPositive();
  }

  @Test
  void aLoopThatCheckpointsCanWriteMoreThanTheDisksHold() {
    Path script = Path.of("src/test/resources/programs/checkpoints.py").toAbsolutePath();

    assertThat(pool.carpool("run", script).succeeds().out()).isEqualTo("the same rows: True\n");
  }

  @Test
  void anIdleNotebookHoldsNoStages() {
    Path script = Path.of("src/test/resources/programs/idle_notebook.py").toAbsolutePath();

    Outcome notebook =
        Python.run(script, Host.ROOT.resolve("carpool"), pool.folder().root().resolve("pool"));

    assertThat(notebook.succeeds().out()).isEqualTo("1000 rows\nstages left: 0\n1000 rows\n");
  }

  @Test
  void aNotebookReadsTheFilesOnceTheirCopiesHaveBeenDropped() {
    pool.carpool("cancel", "--all").succeeds(); // Another test's server would lack its setting.
    Outcome notebook =
        Python.run(
            Path.of("src/test/resources/programs/dropped_copies.py").toAbsolutePath(),
            Host.ROOT.resolve("carpool"),
            pool.folder().root().resolve("pool"),
            pool.folder().resolve("notebook").root());

    assertThat(notebook.succeeds().out())
        .isEqualTo("500500 501501\n[False, True]\n500500 501501\n");
  }

  /** Maps that parse timestamps are not reused on another date, whether here or in UTC. */
  private static void keepClearOfMidnight() {
    while (Stream.of(ZoneId.systemDefault(), ZoneOffset.UTC)
        .anyMatch(zone -> LocalTime.now(zone).isAfter(LocalTime.of(23, 54)))) {
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    }
  }

  private String rerunOn(String name, String texts) {
    Path script = Path.of("src/test/resources/programs/parsing.py").toAbsolutePath();
    Path folder = pool.folder().write(name + "/times.csv", texts).getParent();
    pool.carpool("run", "--coding", 1, script, "--", folder).failsSaying("the first run fails");
    return pool.carpool("run", "--coding", 1, script, "--", folder).succeeds().out();
  }

  /** Its reducer fails until the job's file {@code .ready} exists. */
  private Outcome stream(String name, String mapper) {
    Path ready = pool.folder().root().resolve(name + ".ready");
    Path map = pool.folder().write(name + "/map.sh", mapper);
    Path reduce = pool.folder().write(name + "/reduce.sh", "wc -l && test -e " + ready);
    Object[] scripts = {"--mapper", "sh map.sh", "--reducer", "sh reduce.sh"};
    Object[] files = {"--files", map + "," + reduce};
    return pool.carpool(
        "stream", name, "--run-id", name, "--input", "parcels", "--coding", 2, files, scripts);
  }
}
