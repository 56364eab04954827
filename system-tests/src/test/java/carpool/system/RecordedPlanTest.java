package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.TestPool;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * P1 as a user would check it. A pool runs one night, and its outputs and plans are fetched. The
 * tests then run with the pool down, its folder gone, and the source files in another place.
 */
class RecordedPlanTest {
  private static final String NIGHT =
      """
      [jobs]
      sorted_1.sql = "SELECT * FROM parcels_1 ORDER BY parcel"
      sorted_4.sql = "SELECT * FROM parcels ORDER BY parcel"
      filtered_1.sql = "SELECT id, seal FROM parcels_1 WHERE seal % 3 = 0 ORDER BY id % 1000 DESC"
      filtered_4.sql = "SELECT id, seal FROM parcels WHERE seal % 3 = 0 ORDER BY id % 1000 DESC"
      clock.sql = "SELECT current_timestamp() AS now"
      drawn.sql = "SELECT uuid() AS label"
      depots.sql = "SELECT * FROM depots"
      replaced.sql = "SELECT * FROM scratch"

      [jobs.daily]
      sql = "SELECT day, id % 50 AS lane, sum(1 / (id + 1)) AS weight, max(hour(time)) AS hour FROM scans WHERE day > 0 GROUP BY 1, 2"
      conf = { "spark.sql.session.timeZone" = "Asia/Tokyo" }

      [jobs.skewed]
      sql = "SELECT /*+ SKEW */ id, name FROM parcels LEFT JOIN depots ON parcel = depot"
      conf = { "spark.sql.autoBroadcastJoinThreshold" = -1 }

      [jobs.unsplit]
      sql = "SELECT /*+ SKEW */ id, name FROM parcels LEFT JOIN depots ON parcel = depot"
      conf = { "spark.sql.autoBroadcastJoinThreshold" = -1, "spark.carpool.disabledRules" = "SplitJoins" }

      [jobs.words]
      input = "notes"
      mapper = "sh words.sh"
      reducer = "uniq -c"
      files = "words.sh"

      [jobs.summary]
      needs = ["daily", "skewed", "words"]
      sql = '''
        WITH RECURSIVE steps(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM steps WHERE n < 2)
        SELECT value FROM words UNION ALL SELECT string(weight * hour) FROM daily
        UNION ALL SELECT string(n) FROM steps
        UNION ALL SELECT name FROM skewed WHERE id < 500 ORDER BY 1'''
      """;

  private final TestPool pool = new TestPool("recorded-plans");
  private final FileTree folder = pool.folder();
  private final Path data = folder.root().resolve("data");
  private final Path archive = folder.root().resolve("the archive");
  private final Map<String, FileTree> outputs = new HashMap<>();
  private Outcome planOfReplacedTable;
  private Outcome referenceOfDrawnLabel;

  @BeforeAll
  void runTheNightAndRemoveThePool() throws IOException {
    pool.up("--nodes", "2,3,0");
    loadTables();
    folder.write("words.sh", "tr ' ' '\\n'\n");
    pool.carpool("run", folder.write("night.toml", NIGHT)).succeeds();
    for (String job :
        List.of("sorted_1", "sorted_4", "filtered_1", "filtered_4", "words", "summary")) {
      outputs.put(job, pool.get(job));
    }
    referenceOfDrawnLabel = pool.carpool("reference", "drawn", folder.root().resolve("made/drawn"));
    // What is appended after the run is no part of its plans.
    pool.carpool(
            "load",
            "--append",
            "depots",
            folder.write("late.csv", "depot;name\n-1;late\n"),
            "--option",
            "sep=;")
        .succeeds();
    for (String job : List.of("filtered_4", "summary", "clock", "depots", "unsplit")) {
      pool.carpool("get-plan", job, planOf(job)).succeeds();
    }
    pool.carpool("drop", "scratch").succeeds();
    planOfReplacedTable = pool.carpool("get-plan", "replaced", planOf("replaced"));

    pool.remove();
    Files.move(data, archive);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aSortHasTheSameBytesWhateverTheCodingOfItsTable() {
    outputs.get("sorted_1").assertIdenticalTo(outputs.get("sorted_4"));
    outputs.get("filtered_1").assertIdenticalTo(outputs.get("filtered_4"));
  }

  @Test
  void onlyItsOwnerCanReadAPlan() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(planOf("summary"))))
        .isEqualTo("rw-------");
  }

  @Test
  void aSortsRangesAreEven() {
    List<Long> sizes =
        outputs.get("filtered_4").files().stream().map(file -> file.toFile().length()).toList();
    long mean = outputs.get("filtered_4").bytes() / sizes.size();

    assertThat(sizes).hasSizeGreaterThan(4).allMatch(size -> size < 2 * mean);
  }

  @Test
  void aSortIsMadeAgainFromItsSourceFiles() throws IOException {
    reproduce("filtered_4", planOf("filtered_4")).succeeds();

    outputs.get("filtered_4").assertIdenticalTo(folder.resolve("made/filtered_4"));
    assertThat(recorded("filtered_4").at("/jobs/0/choices/rangeBounds/0/values"))
        .hasSize(outputs.get("filtered_4").files().size() - 1);
  }

  /** It reads an appended table's folders, a split join, a streaming job and a recursion. */
  @Test
  void aJobIsMadeAgainWithTheJobsThatItNeeds() throws IOException {
    reproduce("summary", planOf("summary")).succeeds();

    outputs.get("summary").assertIdenticalTo(folder.resolve("made/summary"));
    assertThat(recorded("summary").findValues("skewSplits"))
        .anyMatch(splits -> splits.at("/0/values").size() == 1);
  }

  @Test
  void aRuleThatWasOffStaysOff() throws IOException {
    JsonNode choices = recorded("unsplit").at("/jobs/0/choices");

    assertThat(choices.at("/others/disabledRules/0/values/0").asText()).isEqualTo("SplitJoins");
    assertThat(choices.get("skewSplits")).isEmpty();
    reproduce("unsplit", planOf("unsplit")).succeeds();
  }

  @Test
  void aStreamingJobIsMadeAgainWithItsScript() throws IOException {
    Files.deleteIfExists(folder.root().resolve("words.sh"));
    reproduce("words", planOf("summary")).succeeds();

    outputs.get("words").assertIdenticalTo(folder.resolve("made/words"));
  }

  @Test
  void filesThatHaveMovedOrChangedAreNamed() throws IOException {
    Path made = folder.root().resolve("made/depots");
    Object[] reference = {"reference", "--plan", planOf("depots"), "depots", made};
    String original = Files.readString(archive.resolve("depots.csv"));
    String moved = data.resolve("depots.csv") + "=" + folder.root().resolve("edited.csv");

    pool.carpool(reference).failsSaying("depots.csv", "cannot be found", "--moved");
    folder.write("edited.csv", original + "7;more\n");
    pool.carpool(reference, "--moved", moved).failsSaying("have changed", "edited.csv has");
    folder.write("edited.csv", original.replace("north 17", "south 17"));
    pool.carpool(reference, "--moved", moved).failsSaying("have changed", "from", "edited.csv");
    assertThat(made).doesNotExist();
  }

  @Test
  void whatCannotBeReproducedIsRefused() throws IOException {
    String later = Files.readString(planOf("clock")).replace("\"version\" : 1", "\"version\" : 2");

    planOfReplacedTable.failsSaying("'scratch' was replaced");
    pool.carpool(
            "reference", "--plan", planOf("clock"), "clock", folder.root().resolve("made/clock"))
        .failsSaying("not deterministic");
    reproduce("clock", folder.write("later.json", later)).failsSaying("version 2");
    String earlier =
        Files.readString(planOf("depots")).replaceAll("\"revision\" : \\d+", "\"revision\" : 3");
    reproduce("depots", folder.write("earlier.json", earlier)).failsSaying("by Carpool 0.4.0");
    reproduce("other", planOf("clock")).failsSaying("no job named other");
  }

  @Test
  void aReferenceThatDiffersFromThePoolsFilesIsDeliveredButFails() {
    referenceOfDrawnLabel.failsSaying("differ from the job's", "part-00000");
    assertThat(folder.root().resolve("made/drawn")).isNotEmptyDirectory();
  }

  private void loadTables() {
    Path parcels = Parcels.table(pool.oracle(), "parcels", 200_000, 40);
    pool.load(parcels, 4);
    pool.carpool("load", "--coding", 1, "parcels_1", parcels).succeeds();

    String scans =
        "SELECT i AS id, i // 5000 AS day, to_timestamp(60 * i) AS time FROM range(%d, %d) t(i)";
    pool.load(pool.oracle().addFolders("scans", "day", scans.formatted(0, 15_000)), 2);
    Path more = pool.oracle().addFolders("scans", "day", scans.formatted(15_000, 25_000));
    pool.carpool("load", "--append", "scans", more).succeeds();

    Path depots = folder.write("data/depots.csv", "depot;name\n" + lines("%d;north %<d"));
    pool.carpool("load", "--option", "sep=;", "depots", depots).succeeds();
    pool.carpool("load", "notes", folder.write("data/notes.txt", lines("left at door %d")))
        .succeeds();
    pool.carpool("load", "scratch", folder.write("scratch.json", "{\"n\": 1}\n")).succeeds();
  }

  private static String lines(String format) {
    return IntStream.range(-1, 5000)
        .mapToObj(format::formatted)
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private Outcome reproduce(String job, Path plan) {
    Path made = folder.root().resolve("made/" + job);
    return pool.carpool("reference", "--plan", plan, "--moved", data + "=" + archive, job, made);
  }

  private Path planOf(String job) {
    return folder.root().resolve("plans/" + job + ".json");
  }

  private JsonNode recorded(String job) throws IOException {
    return new ObjectMapper().readTree(planOf(job).toFile());
  }
}
