package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A script is resumed whose files are in place, and whose partitions are not. */
class InterruptedWriteTest extends InterruptedWrites {
  @Test
  void anAppendIsRepeatedOnlyOnceItsFilesAreGone() {
    String insert = "INSERT INTO fees PARTITION (Depot = 'oslo') SELECT id FROM range(0, 4, 1, 2)";
    Path script = interrupted("fees", "STORED AS PARQUET", insert);

    run(script, "--repeat", "fees=3").failsSaying("still has files", "--repeat fees=3.2");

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
      String table = "days" + depot.length();
      String insert = "INSERT OVERWRITE %s %s FROM range(0, 4, 1, 2)".formatted(table, depot);
      Path script = interrupted(table, "STORED AS TEXTFILE", insert);

      assertThat(run(script, "--forget-writes").succeeds().out()).isEqualTo("4\toslo\n");
    }
  }
}
