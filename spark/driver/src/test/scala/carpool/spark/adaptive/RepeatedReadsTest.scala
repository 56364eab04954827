package carpool.spark.adaptive

import java.nio.file.Path

import carpool.spark.adaptive.LocalJobs.NoBroadcasts
import carpool.spark.plan.JobSettings
import carpool.spark.task.Choice
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertAll, assertEquals, assertTrue}
import org.junit.jupiter.api.function.Executable
import org.junit.jupiter.api.io.TempDir

/** All readers of a view see the same rows, even where those depend on how rows are laid out. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RepeatedReadsTest {
  private var jobs: LocalJobs = _

  private val Scaled =
    Map("spark.sql.autoBroadcastJoinThreshold" -> "1000", JobSettings.MinRowsToSplitKey -> "50")

  /** Rows of an `id` and a `kg`, each of which some rule would lay out otherwise. */
  private val Sources = Seq(
    "SELECT id, kg FROM log WHERE day = (SELECT max(day) FROM log)",
    "SELECT id, kg FROM log JOIN days USING (day) WHERE weekday = 1",
    "SELECT id, kg FROM log JOIN parcels USING (parcel) WHERE client = 3",
    "SELECT id, kg FROM log JOIN parcels ON hub = parcels.parcel",
    "SELECT id + n AS id, kg * n AS kg FROM " +
      "(SELECT *, rank() OVER (PARTITION BY hub ORDER BY id) n FROM log)",
    "SELECT l.id, l.kg FROM log l JOIN parcels p USING (parcel) JOIN log m USING (parcel, day)",
    "SELECT id, kg FROM parcels JOIN " +
      "(SELECT parcel, day, max(id) id, max(kg) kg FROM log GROUP BY 1, 2) USING (parcel)"
  )

  @BeforeAll def start(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    val log = "SELECT id, int(id div 1000) AS day, id % 2000 AS parcel, " +
      "IF(id % 2 = 0, 0, id % 50) AS hub, sqrt(id) AS kg FROM range(10000)"
    jobs.load("log", log, chunks = 10, folderColumn = "day")
    jobs.load("parcels", "SELECT id AS parcel, id % 500 AS client FROM range(2000)")
    jobs.load("days", "SELECT id AS day, id % 5 AS weekday FROM range(12)")
  }

  @AfterAll def stop(): Unit = jobs.close()

  private def forEachSource(check: String => Unit): Unit =
    assertAll(Sources.map[Executable](rows => () => check(rows)): _*)

  @Test def aSubqueryFindsTheGreatestRandomValueOrRowId(): Unit = forEachSource { rows =>
    for (value <- Seq("rand(7) + id", "id * 1e-9 + monotonically_increasing_id()")) {
      val sql = s"WITH v AS (SELECT id, kg, $value AS x FROM ($rows)) " +
        "SELECT kg FROM v WHERE x = (SELECT max(x) FROM v)"
      assertEquals(1, jobs.run(sql, Scaled).sorted.size, sql)
    }
  }

  @Test def aSubquerySeesTheSameSample(): Unit = forEachSource { rows =>
    val sql = s"WITH v AS (SELECT * FROM ($rows) TABLESAMPLE (50 PERCENT) REPEATABLE (3)) " +
      "SELECT sum(id) = (SELECT sum(id) FROM v), max(kg) > 0 FROM v"
    assertEquals(Seq("true|true"), jobs.run(sql, Scaled).sorted, sql)
  }

  @Test def aSubqueryRoundsASumOfDoublesAlike(): Unit = forEachSource { rows =>
    val sql = s"WITH v AS (SELECT sum(kg) AS x, max(id) AS id FROM ($rows)) " +
      "SELECT id FROM v WHERE x = (SELECT max(x) FROM v)"
    assertEquals(1, jobs.run(sql, Scaled).sorted.size, sql)
  }

  @Test def aRandomSplitHasEachRowOnce(): Unit = forEachSource { rows =>
    val all = jobs.onStockSpark(s"SELECT id FROM ($rows)")
    val drawn = s"(SELECT id, kg, rand(7) AS x FROM ($rows))"
    // Spark gives the readers of a CTE equal plans. It fits a view to each, as it does these copies.
    for (v <- Seq("v", drawn)) {
      val sql = s"WITH v AS $drawn SELECT /*+ COALESCE(1) */ id FROM $v WHERE x < 0.8 " +
        s"UNION ALL SELECT id FROM $v WHERE x >= 0.8 AND kg >= 0"
      assertTrue(all == jobs.run(sql, Scaled).sorted, sql)
    }
  }

  @Test def noReplyChangesASampleThatIsReadTwice(): Unit = {
    val sql = """WITH v AS (SELECT * FROM (
      |    SELECT /*+ REPARTITION(3, parcel) */ * FROM log JOIN parcels USING (parcel)
      |  ) TABLESAMPLE (50 PERCENT) REPEATABLE (3))
      |SELECT (a.ids = b.ids) FROM (SELECT sum(id) ids, max(kg) FROM v) a,
      |  (SELECT sum(id) ids FROM v) b""".stripMargin
    val result = jobs.run(sql, NoBroadcasts + (JobSettings.RepliesKey -> "0"))
    assertEquals(Seq("true"), result.sorted)
    assertTrue(!result.last.lineage.exists(_.toString.contains("reply")))
  }

  @Test def randomRowsThatAreReadOnceAreStillPruned(): Unit = {
    val sql = s"SELECT * FROM (SELECT rand(7) AS x FROM (${Sources.head})) WHERE rand(8) < x"
    assertEquals(1, jobs.run(sql, Scaled).choices(Choice.PrunedScans).size)
  }

  @Test def randomRowsThatASubqueryReadsTooAreNotPruned(): Unit = {
    val sql = s"WITH v AS (SELECT rand(7) AS x FROM (${Sources.head})) " +
      "SELECT min(x), (SELECT max(x) FROM v) FROM v"
    assertEquals(Nil, jobs.run(sql, Scaled).choices(Choice.PrunedScans))
  }
}
