package carpool.spark.adaptive

import java.nio.file.{Files, Path}

import scala.util.Random

import carpool.metadata.common.UserError
import carpool.spark.adaptive.RandomPlans.NoBroadcasts
import carpool.spark.plan.JobSettings.{MinRowsToSplitKey, RepliesKey, StripesKey}
import carpool.spark.plan.jobs.{Choices, PlanRules}
import carpool.spark.plan.rules.{DisabledRules, RuleLog}
import carpool.spark.plan.sharing.SharedSorts
import carpool.spark.task.Choice
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{
  assertAll,
  assertEquals,
  assertFalse,
  assertThrows,
  assertTrue
}
import org.junit.jupiter.api.function.Executable
import org.junit.jupiter.api.io.TempDir

/**
 * Any optional rule may be turned off. `-Dplans.seed=7` draws other queries, and `-Dplans.all=true` tries
 * each rule on all the queries that trigger it, and not only on two.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OptionalRulesTest {
  import OptionalRulesTest._

  private val Optional = PlanRules.All.filterNot(_.isRequired)

  private var jobs: LocalJobs = _

  @BeforeAll def load(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    jobs.load(
      "scans",
      """SELECT id, nullif(pmod(xxhash64(id), 3000), 7) AS parcel, id % 5 AS leg,
        |  if(id % 2 = 0, 0, id % 50) AS hub, concat('n', id % 997) AS note, id DIV 3000 AS day
        |FROM range(24000)""".stripMargin,
      chunks = 8,
      folderColumn = "day"
    )
    jobs.load("legs", "SELECT id DIV 3 AS parcel, id % 3 AS leg, id % 89 AS km FROM range(9000)")
    jobs.load("parcels", "SELECT id AS parcel, id % 500 AS client FROM range(3000)")
    jobs.load("clients", "SELECT id AS client, id % 2 AS kind FROM range(500)", chunks = 1)
    jobs.load("texts", "SELECT id, id % 200 AS k, sha2(string(id), 512) AS text FROM range(20000)")
  }

  @AfterAll def stop(): Unit = jobs.close()

  /** A rule that keeps the bytes must leave each row in its file, and in its place there. */
  @Test def eachIsTriggeredAndChangesNoRow(): Unit = {
    val isThorough = java.lang.Boolean.getBoolean("plans.all")
    val random = new Random(java.lang.Long.getLong("plans.seed", 1L))
    val drawn = RandomPlans.Sources.flatMap { source =>
      val texts = random.shuffle(source.queries(random)).map(_._2)
      (if (isThorough) texts else texts.take(2)).map(Query(_))
    }
    val runs = (drawn ++ Aimed).map(query => query -> run(query, Map.empty))

    assertAll(Optional.map[Executable] { rule => () =>
      val triggered = random.shuffle(runs.filter { case (_, (_, log)) => log.hasFired(rule) })
      assertTrue(triggered.nonEmpty, s"no query triggers ${rule.name}: add one to this test")
      for ((query, (expected, _)) <- if (isThorough) triggered else triggered.take(2)) {
        val (result, log) = run(query, Map(DisabledRules.Key -> rule.name))
        val what = s"without ${rule.name}: ${query.sql}"
        assertFalse(log.hasFired(rule), s"it still fires $what")
        assertTrue(expected.sorted.nonEmpty, s"${query.sql} gives no rows")
        assertTrue(expected.sorted == result.sorted, s"other rows $what")
        assertTrue(rule.changesBytes || expected.parts == result.parts, s"other bytes $what")
      }
    }: _*)
  }

  @Test def sparksAggregateMaySortByASum(): Unit = jobs.checked(
    "SELECT leg, count(DISTINCT id + hub), max(note) FROM scans GROUP BY ROLLUP (leg)",
    Map(DisabledRules.Key -> "BatchedAggregates")
  )

  @Test def anUnknownOrRequiredRuleIsRefused(): Unit = for (
    (names, reason) <- Seq(
      "Replies, Reply" -> "no rule is named 'Reply'",
      "Repeatable" -> "cannot be planned without Repeatable"
    )
  ) {
    val sql = s"SET ${DisabledRules.Key} = $names; SELECT 1"
    val refusal = assertThrows(classOf[UserError], () => jobs.plan(sql): Unit)
    assertThat(refusal.getMessage).contains(DisabledRules.Key, reason, "SplitJoins")
  }

  @Test def theRulesThatAreOffAreRecordedAndNameTheStages(): Unit = {
    def plan(names: String) = jobs.plan("SELECT id FROM scans", Map(DisabledRules.Key -> names))
    val recorded = Choices.of(plan(" SortInputs,Replies"), Nil).ofKind(Choice.RulesOff)
    assertThat(recorded.get(0).values).containsExactly("Replies", "SortInputs")

    val ids = Seq("", " , ", "SortInputs, Replies", "Replies,SortInputs").map(plan(_).stages.id)
    assertEquals(Seq(0, 0, 2, 2), ids.map(ids.indexOf))
    assertEquals(jobs.plan("SELECT id FROM scans", Map.empty).stages.id, ids.head)
  }

  @Test def theGuideListsThemAll(): Unit = {
    val guide = Files.readString(Path.of("../../docs/plan-rules.md"))
    val listed = "(?m)^\\| `(\\w+)` \\| (yes|no) \\|".r.findAllMatchIn(guide).toSeq
    assertEquals(
      Optional.map(rule => rule.name -> rule.changesBytes),
      listed.map(row => row.group(1) -> (row.group(2) == "yes"))
    )
  }

  private def run(query: Query, settings: Map[String, String]): (LocalJobs.Result, RuleLog) = {
    def plan(sql: String) = jobs.plan(query.settings + sql, settings, query.partitions)
    val (others, log) = (query.beside.map(plan), new RuleLog)
    log.watch(jobs.runWith(SharedSorts.choose(plan(query.sql) +: others))) -> log
  }
}

private object OptionalRulesTest {

  /** @param beside the other jobs of its night */
  final case class Query(
      sql: String,
      settings: String = "",
      beside: Seq[String] = Nil,
      partitions: Int = 4
  )

  private def from(minRows: Int) = s"SET $MinRowsToSplitKey = $minRows; $NoBroadcasts"

  private def window(key: String, order: String = "id") =
    s"SELECT *, lag(id) OVER (PARTITION BY $key ORDER BY $order) AS x FROM scans"

  private def joinedGroups(key: String) = Query(
    s"SELECT * FROM (SELECT $key AS parcel, leg, sum(id) FROM scans GROUP BY 1, 2) JOIN parcels USING (parcel)",
    from(200)
  )

  /** For the rules that the random queries may not reach. */
  val Aimed: Seq[Query] = Seq(
    Query("SELECT id, hour(timestamp_seconds(id * 99)) AS h FROM scans WHERE day = 3"),
    Query(
      "SELECT id, kind FROM scans JOIN parcels USING (parcel) JOIN clients USING (client)",
      NoBroadcasts
    ),
    Query(
      "SELECT id, kind FROM scans JOIN parcels USING (parcel) LEFT JOIN clients USING (client)",
      NoBroadcasts
    ),
    joinedGroups("parcel"),
    joinedGroups("hub"),
    Query(
      "SELECT * FROM texts JOIN clients ON k = kind",
      s"SET $RepliesKey = 1; ${from(1000)}"
    ),
    Query(
      "SELECT parcel, id, count(*) FROM scans GROUP BY 1, 2",
      from(200),
      Seq(window("parcel"), window("parcel", "-id"))
    ),
    Query(
      "SELECT hub, sum(n) FROM (SELECT hub, count(*) AS n FROM scans GROUP BY id, hub) GROUP BY 1",
      from(100),
      Seq(window("hub")),
      partitions = 8
    ),
    Query(
      "SELECT id, parcel FROM scans ORDER BY parcel, id",
      s"SET $StripesKey = 0;",
      Seq(window("parcel"))
    ),
    Query("SELECT /*+ COALESCE(2) */ * FROM texts WHERE id % 200 = 0"),
    Query("SELECT parcel, count(DISTINCT leg), count(DISTINCT hub) FROM scans GROUP BY 1", from(0)),
    Query("SELECT id, min(hub), max(hub) FROM scans GROUP BY 1", from(0)),
    Query("SELECT n, count(*) FROM (SELECT count(*) n FROM scans GROUP BY id) GROUP BY 1", from(0)),
    Query("SELECT note a, note b, rank() OVER (PARTITION BY parcel ORDER BY id) r FROM scans"),
    Query("SELECT parcel, count(*) FROM (SELECT * FROM scans DISTRIBUTE BY parcel) GROUP BY 1")
  )
}
