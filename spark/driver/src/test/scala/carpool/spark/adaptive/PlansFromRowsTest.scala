package carpool.spark.adaptive

import java.nio.file.Path

import carpool.spark.adaptive.LocalJobs.{NoBroadcasts, Result}
import carpool.spark.plan.{JobSettings, RunOrder, Stage}
import carpool.spark.task.Choice
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertNotEquals, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** Every query's rows are compared with stock Spark's. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PlansFromRowsTest {
  private var jobs: LocalJobs = _

  /** Only the table `days` is small enough for Spark to broadcast. */
  private val Scaled =
    Map("spark.sql.autoBroadcastJoinThreshold" -> "1000", JobSettings.MinRowsToSplitKey -> "1000")

  @BeforeAll def start(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    val log = "SELECT id, int(id div 1000) AS day, id % 2000 AS parcel, " +
      "IF(id % 2 = 0, 0, id % 50) AS hub FROM range(10000)"
    jobs.load("log", log, chunks = 10, folderColumn = "day")
    jobs.load("parcels", "SELECT id AS parcel, id % 500 AS client, id % 7 AS kind FROM range(2000)")
    jobs.load("clients", "SELECT id AS client, string(id) AS name FROM range(500)")
    jobs.load("days", "SELECT id AS day, id % 5 AS weekday FROM range(12)")
  }

  @AfterAll def stop(): Unit = jobs.close()

  @Test def aSideThatTurnsOutSmallIsBroadcastAndTheOtherIsNotShuffled(): Unit =
    for (kind <- Seq("INNER", "LEFT", "LEFT SEMI", "LEFT ANTI")) {
      val result = check(s"SELECT * FROM log $kind JOIN ${parcels("client = 3")} USING (parcel)")
      assertEquals(1, result.choices(Choice.Broadcasts).size, kind)
      assertEquals(Seq("log"), tablesOf(result.last), kind)
      // Otherwise a later night could not use the side's sorted runs, and would shuffle it again.
      for (reader <- result.probes ++ result.last.lineage; shuffle <- reader.inputs)
        assertTrue(new RunOrder(shuffle).isHarmlessTo(reader), s"$reader")
    }

  @Test def aSideIsNotBroadcastIfItIsLargeOrKeptOrHinted(): Unit = Seq(
    s"SELECT * FROM log JOIN ${parcels("client > 3")} USING (parcel)",
    s"SELECT * FROM log RIGHT JOIN ${parcels("client = 3")} USING (parcel)",
    s"SELECT /*+ MERGE(p) */ * FROM log JOIN ${parcels("client = 3")} USING (parcel)"
  ).foreach(sql => assertEquals(jobs.plan(sql, Scaled).stages.id, check(sql).last.id, sql))

  @Test def anOutputStandsOnlyIfNothingHasChangedThatTheRulesRead(): Unit = {
    val join = s"SELECT parcel, id FROM log JOIN ${parcels("client = 3")} USING (parcel)"
    val window = "SELECT hub, rank() OVER (PARTITION BY hub ORDER BY id) AS n FROM log"
    val variable = join.replace("SELECT parcel", "SELECT /*+ $" + "{hint} */ parcel")
    def plan(sql: String, more: (String, String)*) = jobs.plan(sql, Scaled ++ more)
    for (
      (before, after) <- Seq(
        plan(join) -> plan(s"$join SORT BY parcel"),
        plan(join) -> plan(s"$join DISTRIBUTE BY parcel"),
        plan(join) -> plan(join.replace("SELECT parcel", "SELECT /*+ MERGE(p) */ parcel")),
        plan(window) -> plan(s"$window DISTRIBUTE BY hub"),
        plan(variable, "hint" -> "OTHER(p)") -> plan(variable, "hint" -> "MERGE(p)")
      )
    ) {
      assertEquals(before.stages.id, after.stages.id)
      assertNotEquals(before.outputId, after.outputId)
    }
    assertEquals(plan(join).outputId, plan(join, "unused" -> "1").outputId)
  }

  @Test def anAggregateAfterABroadcastGetsTheShuffleThatItNeeds(): Unit = {
    val sql =
      s"SELECT parcel, count(*) FROM log JOIN ${parcels("client = 3")} USING (parcel) GROUP BY 1"
    assertEquals(1, check(sql).choices(Choice.Broadcasts).size)
  }

  @Test def anEmptySideSparesTheScanOfTheOther(): Unit = {
    val join = s"log JOIN ${parcels("client < 0")} USING (parcel)"
    for (sql <- Seq(s"SELECT * FROM $join", s"SELECT count(*), max(id) FROM $join")) {
      val result = check(sql)
      assertEquals(1, result.choices(Choice.EmptySides).size)
      assertEquals(Nil, result.last.lineage.flatMap(_.scans))
    }
    assertEquals(10000, check(s"SELECT * FROM ${join.replace("JOIN", "LEFT JOIN")}").sorted.size)
  }

  @Test def foldersArePrunedByASubqueryOrAJoin(): Unit = Seq(
    "SELECT id FROM log WHERE day = (SELECT max(day) - 3 FROM days)" -> 1,
    "SELECT id FROM log WHERE day > (SELECT max(day) FROM days WHERE day < 0)" -> 0,
    "SELECT id FROM log JOIN days USING (day) WHERE weekday = 1" -> 2,
    "SELECT id FROM log WHERE day IN (SELECT day FROM days WHERE weekday = 1)" -> 2,
    "SELECT * FROM (SELECT day, count(*) FROM log GROUP BY 1) JOIN days USING (day) WHERE weekday = 1" -> 2,
    "SELECT id FROM log JOIN parcels USING (parcel) JOIN days USING (day) WHERE weekday = 1" -> 2,
    "SELECT id FROM log JOIN (SELECT * FROM parcels WHERE parcel = 4) ON day = kind" -> 1
  ).foreach { case (sql, chunks) => assertEquals(chunks, chunksOfLog(check(sql)), sql) }

  @Test def foldersWhoseRowsStillMatterAreRead(): Unit = Seq(
    "SELECT id, weekday FROM log LEFT JOIN (SELECT * FROM days WHERE weekday = 1) USING (day)",
    "SELECT id FROM log WHERE day NOT IN (SELECT day FROM days WHERE weekday = 1)",
    "SELECT id FROM log WHERE day = (SELECT min(day) FROM days) OR parcel = 1",
    "SELECT n FROM (SELECT day, rank() OVER (ORDER BY id) AS n FROM log) JOIN days USING (day) WHERE weekday = 1",
    "SELECT n FROM (SELECT max(day) AS day, count(*) AS n FROM log GROUP BY parcel) JOIN days USING (day) WHERE weekday = 4"
  ).foreach(sql => assertEquals(10, chunksOfLog(check(sql)), sql))

  @Test def twoSmallerTablesAreJoinedBeforeTheLogIsShuffled(): Unit = {
    def shufflesOfLog(sql: String) =
      check(sql).last.lineage.init.count(_.lineage.flatMap(tablesOf).contains("log"))
    val sql = "SELECT id, name, weekday FROM log JOIN parcels USING (parcel) " +
      "JOIN days USING (day) JOIN clients USING (client)"

    assertEquals(1, shufflesOfLog(sql))
    // A filter may leave fewer of the log's rows than there are parcels.
    assertEquals(2, shufflesOfLog(s"$sql WHERE hub > 0"))
    assertEquals(
      2,
      shufflesOfLog(
        sql.replace("JOIN parcels", "LEFT JOIN parcels").replace("JOIN c", "LEFT JOIN c")
      )
    )
  }

  @Test def aJobDoesNotShareAShuffleByFewerKeysIfOneOfThemIsHot(): Unit = {
    def sharesWithAWindowBy(key: String) = {
      val settings = NoBroadcasts + (JobSettings.MinRowsToSplitKey -> "100")
      val sql =
        s"SELECT $key, sum(n) FROM (SELECT $key, count(*) AS n FROM log GROUP BY id, $key) GROUP BY 1"
      val window = s"SELECT sum(double(id)) OVER (PARTITION BY $key) FROM log"
      val shared = jobs.runWith(Seq(sql, window).map(jobs.plan(_, settings)))
      val alone = check(sql, settings)
      assertEquals(alone.parts, shared.parts)
      shared.last.id != alone.last.id
    }
    assertTrue(sharesWithAWindowBy("parcel"))
    assertFalse(sharesWithAWindowBy("hub"))
  }

  private def parcels(test: String) = s"(SELECT * FROM parcels WHERE $test) p"

  private def tablesOf(stage: Stage) = stage.scans.map(_.snapshot.toString)

  private def chunksOfLog(result: Result) = result.last.lineage
    .flatMap(_.scans.map(_.snapshot))
    .filter(_.toString == "log")
    .map(_.chunks.size)
    .max

  private def check(sql: String, settings: Map[String, String] = Scaled): Result =
    jobs.checked(sql, settings)
}
