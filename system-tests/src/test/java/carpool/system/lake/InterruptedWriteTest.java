package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Meanwhile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A script is resumed whose files are in place, and whose partitions are not. */
class InterruptedWriteTest extends InterruptedWrites {
  @Test
  void aRetryAfterMidnightSeesTheTimeOfTheInterruptedStatement() {
    String begun =
        """
        CREATE TABLE stamps (at TIMESTAMP, depot STRING) USING parquet PARTITIONED BY (depot);
        CREATE VIEW clock AS SELECT now() AS at, datediff(DATE 'today', now()) AS drift;
        INSERT INTO stamps SELECT now(), 'oslo';
        """;
    Path script = pool.job("stamps", begun);
    interrupt(script);
    // In this zone a day begins between the first attempt and its retry.
    long midnight = Instant.now().getEpochSecond() + 1;
    var zone = ZoneOffset.ofTotalSeconds(Math.floorMod(43_200 - midnight, 86_400) - 43_200);
    LocalDate day = LocalDate.ofInstant(Instant.ofEpochSecond(midnight - 1), zone);
    Meanwhile.await("midnight", () -> Instant.now().getEpochSecond() >= midnight);
    String rest =
        """
        SET TIME ZONE '%s';
        SELECT DISTINCT unix_micros(seen) - unix_micros(at) FROM stamps, explode(array(
          now(), localtimestamp(), TIMESTAMP 'now', TIMESTAMP_NTZ 'now', timestamp('now'))) AS t(seen);
        SELECT unix_micros(clock.at) - unix_micros(stamps.at) FROM clock, stamps;
        DECLARE declared = current_date;
        CREATE TABLE IDENTIFIER('days' || day(now())) USING parquet AS SELECT current_date() AS day;
        INSERT INTO days%d VALUES (current_date()), (declared), (DATE 'yesterday' + 1), (date(TIMESTAMP '08:30'));
        CREATE TABLE defaults (n INT, day DATE DEFAULT current_date()) USING parquet;
        EXECUTE IMMEDIATE 'INSERT INTO defaults (n) VALUES (1)';
        SELECT day FROM days%<d
        UNION SELECT day FROM defaults
        UNION SELECT date(at) + drift FROM clock
        UNION SELECT date(timestamp(length(depot) || ':30')) FROM stamps
        UNION SELECT date_from_unix_date(int(id)) FROM range(unix_date(curdate()), unix_date(date(localtimestamp())) + 1);
        """;
    pool.job("stamps", begun + rest.formatted(zone, day.getDayOfMonth()));

    assertThat(run(script, "--skip", "stamps=3").succeeds().out()).isEqualTo("2\n3\n" + day + "\n");
  }

  @Test
  void aScriptThatFollowsAProgramOfARetryHasTheFirstAttemptsTimeOnlyOnRequest() {
    assertThat(isBackdated("marts", "--clock", "run")).isTrue();
    assertThat(isBackdated("later_marts")).isFalse();
  }

  private boolean isBackdated(String name, Object... options) {
    Path late = pool.folder().write("late", "");
    pool.folder()
        .write("ingest.py", "import os\nassert not os.path.exists('%s')\n".formatted(late));
    String jobs =
        """
        jobs.ingest_%1$s.file = "ingest.py"
        jobs.%1$s = { sql = "SELECT concat('ends at ', unix_millis(now()))", needs = ["ingest_%1$s"] }
        """;
    Path night = pool.folder().write(name + ".toml", jobs.formatted(name));
    run(night).failsSaying("AssertionError");
    pool.folder().resolve("late").delete();
    long retriedAtMillis = System.currentTimeMillis();

    run(night, options).succeeds();

    String printed = pool.carpool("logs", name).succeeds().out();
    return Long.parseLong(printed.replaceFirst("(?s).*ends at (\\d+).*", "$1")) < retriedAtMillis;
  }

  @Test
  void anAppendIsRepeatedOnlyOnceItsFilesAreGone() {
    String insert = "INSERT INTO fees PARTITION (Depot = 'oslo') SELECT id FROM range(0, 4, 1, 2)";
    Path script = interrupted("fees", "STORED AS PARQUET", insert);

    run(script, "--repeat", "fees=3").failsSaying("still has files", "--redo fees:3.2");

    run(pool.job("undo", "ALTER TABLE fees DROP PARTITION (Depot = 'oslo')")).succeeds();
    assertThat(run(script, "--repeat", "fees=3.2").succeeds().out()).isEqualTo("4\toslo\n");
  }

  @Test
  void aSkippedAppendKeepsItsRows() {
    String rows = " SELECT id, IF(id = 0, NULL, 'a/b') FROM range(0, 4, 1, 2)";
    Path withSerDe = interrupted("notes", "STORED AS TEXTFILE", "INSERT INTO notes" + rows);
    Path withFormat = interrupted("rates", "USING orc", "INSERT INTO rates" + rows);

    assertThat(run(withSerDe, "--skip", "notes=3").succeeds().out()).isEqualTo("4\ta/b\n");
    assertThat(run(withFormat, "--skip", "rates=3").succeeds().out()).isEqualTo("4\ta/b\n");
  }

  @Test
  void anOverwriteThatMovedOnlySomeFilesIsRepeatedInFull() throws IOException {
    String insert =
        "INSERT OVERWRITE scans PARTITION (Depot = 'oslo') IF NOT EXISTS FROM range(0, 4, 1, 2) SELECT id";
    Path script = interrupted("scans", "STORED AS TEXTFILE", insert);
    Files.delete(
        pool.folder().resolve("warehouse/scans/depot=oslo").files().stream()
            .filter(file -> file.getFileName().toString().startsWith("part-"))
            .findFirst()
            .orElseThrow());

    assertThat(run(script).succeeds().out()).isEqualTo("4\toslo\n");
  }

  @Test
  void anOverwriteReplacesTheFilesOfItsEarlierTry() {
    String insert =
        "INSERT OVERWRITE trips PARTITION (Depot = 'oslo') FROM range(0, 4, 1, 2) SELECT id";
    Path script = interrupted("trips", "STORED AS TEXTFILE", insert);

    assertThat(run(script).succeeds().out()).isEqualTo("4\toslo\n");
  }

  @Test
  void soDoesAnOverwriteThatStartsAfresh() {
    for (String depot : List.of("PARTITION (Depot = 'oslo') SELECT id", "SELECT id, 'oslo'")) {
      String table = "afresh" + depot.length();
      String insert = "INSERT OVERWRITE %s %s FROM range(0, 4, 1, 2)".formatted(table, depot);
      Path script = interrupted(table, "STORED AS TEXTFILE", insert);

      assertThat(run(script, "--forget-writes").succeeds().out()).isEqualTo("4\toslo\n");
    }
  }

  @Test
  void anOverwriteIsRepeatedOnlyIfItReplacesAllThePartitionsOfItsEarlierTry() {
    String view = "CREATE OR REPLACE VIEW arrived AS SELECT id, explode(array(%s)) FROM range(4)";
    for (String format :
        List.of("USING parquet OPTIONS (partitionOverwriteMode 'dynamic')", "STORED AS TEXTFILE")) {
      String table = "moved" + format.length();
      run(pool.job("oslo_" + table, view.formatted("'oslo'"))).succeeds();
      Path script =
          interrupted(table, format, "INSERT OVERWRITE " + table + " FROM arrived SELECT *");

      run(pool.job("bergen_" + table, view.formatted("'bergen'"))).succeeds();
      run(script).failsSaying("would replace other partitions", "=oslo", "target of statement 3");

      run(pool.job("both_" + table, view.formatted("'bergen', 'oslo'"))).succeeds();
      assertThat(run(script).succeeds().out()).isEqualTo("8\toslo\n");
    }
  }
}
