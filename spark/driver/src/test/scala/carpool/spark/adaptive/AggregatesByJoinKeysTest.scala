package carpool.spark.adaptive

import java.nio.file.Path

import carpool.spark.plan.{JobSettings, LastStage, Stage}
import carpool.spark.plan.exchanges.QueryUse
import carpool.spark.plan.jobs.{JobPlan, PlanRules}
import carpool.spark.plan.rules.DisabledRules
import org.junit.jupiter.api._
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** Tests `AggregatesByJoinKeys` and [[UnevenAggregates]]. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AggregatesByJoinKeysTest {
  private val Settings = LocalJobs.NoBroadcasts + (JobSettings.MinRowsToSplitKey -> "200")

  private var jobs: LocalJobs = _

  @BeforeAll def load(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    jobs.load(
      "scans",
      """SELECT id, nullif(pmod(xxhash64(id), 3000), 7) AS parcel, id DIV 4000 AS day, id % 40 AS hub,
        |  if(id % 4 = 0, NULL, id % 3000) AS sparse, pmod(hash(id), 100) / 4D AS kg
        |FROM range(24000)""".stripMargin,
      chunks = 6
    )
    jobs.load(
      "bills",
      "SELECT id % 2500 + 900 AS parcel, id % 6 AS day, id AS amount FROM range(4000)"
    )
  }

  @AfterAll def stop(): Unit = jobs.close()

  private def loads(key: String = "parcel", rest: String = "GROUP BY 1, 2, 3") =
    s"(SELECT $key AS k, day, id % 2 AS truck, sum(kg) AS kg FROM scans $rest) l"

  private def joined(groups: String, kind: String = "") =
    s"SELECT * FROM $groups $kind JOIN bills b ON b.parcel = l.k"

  @Test def theGroupsAreMadeWhereTheyAreJoined(): Unit = for (
    sql <- Seq("", "LEFT", "RIGHT", "FULL", "ANTI").map(joined(loads(), _)) ++ Seq(
      joined(loads("parcel + 1")),
      s"SELECT * FROM bills b JOIN ${loads()} ON l.day = b.day AND l.k = b.parcel"
    )
  ) assertEquals(2, shuffles(jobs.checked(sql, Settings).last), sql)

  @Test def keysThatAreHotOrFewGetTheirSecondShuffleBack(): Unit = for (
    groups <- Seq(loads("sparse"), loads("hub"), loads(rest = "WHERE parcel < 90 GROUP BY 1, 2, 3"))
  ) {
    val sql = joined(groups, "LEFT")
    assertEquals(2, shuffles(jobs.plan(sql, Settings).stages), sql)
    assertEquals(3, shuffles(jobs.checked(sql, Settings).last), sql)
  }

  @Test def aLayoutThatTheJobAsksForIsKept(): Unit = for (key <- Seq("parcel", "sparse")) {
    val side = s"(SELECT * FROM ${loads(key)} DISTRIBUTE BY k, day, truck) l"
    val result = jobs.checked(s"${joined(side, "LEFT")} DISTRIBUTE BY k", Settings)
    val keysByFile = result.parts.flatMap(_.map(_.takeWhile(_ != '|')).distinct)
    assertEquals(keysByFile.distinct, keysByFile)
  }

  @Test def otherPlansStayAsTheyWere(): Unit = {
    val plans = Seq(
      jobs.plan(joined(loads(rest = "GROUP BY 1, 2, 3 HAVING kg > 40")), Settings),
      jobs.plan(s"SELECT * FROM ${loads()} JOIN bills b ON b.parcel = l.k + l.day", Settings),
      jobs.plan(joined(loads()), LocalJobs.NoBroadcasts),
      jobs.plan(joined(loads()), Settings + (DisabledRules.Key -> "AggregatesByJoinKeys"))
    )
    assertEquals(Seq(3, 3, 3, 3), plans.map(it => shuffles(it.stages)))
  }

  @Test def theAggregateCanThenShareAShuffleByThatKey(): Unit = {
    val sql = joined(loads(), "LEFT").replace("sum(kg)", "max(kg)")
    val window = "SELECT *, lag(id) OVER (PARTITION BY parcel ORDER BY id) FROM scans"
    val shared = jobs.runWith(Seq(sql, window).map(jobs.plan(_, Settings)))
    assertEquals(jobs.checked(sql, Settings).parts, shared.parts)
    assertEquals(2, shuffles(shared.last))
    assertTrue(shared.last.inputs.exists(_.schema.fieldNames.contains("hub")))
  }

  /** Whatever a program does with the rows, each partition has those that it would have had. */
  @Test def aProgramsQueryIsPlannedAlike(): Unit = {
    val sql = joined(loads())
    val sparks = jobs.plan(sql, Settings + (DisabledRules.Key -> "AggregatesByJoinKeys")).stages
    val query = sparks.asInstanceOf[LastStage].draft.get.executed
    val expected = jobs.run(sparks)
    query.session.conf.unset(DisabledRules.Key)
    val result = query.session.withActive {
      val use = QueryUse(isOnlySaved = false, isObserved = true)
      jobs.run(JobPlan.stagesOf(PlanRules.exchanges(query, use), ""))
    }
    assertEquals((3, 2), (shuffles(expected.last), shuffles(result.last)))
    assertEquals(expected.parts.map(_.sorted), result.parts.map(_.sorted))
  }

  private def shuffles(last: Stage): Int = last.lineage.count(_.partitions > 1)
}
