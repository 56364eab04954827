package carpool.spark.adaptive

import java.nio.file.Path

import carpool.spark.adaptive.LocalJobs.Result
import carpool.spark.aggregate.PartitionedExec
import carpool.spark.plan.{JobSettings, StageScan}
import carpool.spark.plan.rules.DisabledRules
import carpool.spark.task.Choice
import carpool.spark.window.RouteToRangesExec
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertAll, assertEquals, assertNotEquals, assertTrue}
import org.junit.jupiter.api.function.Executable
import org.junit.jupiter.api.io.TempDir

/** Cuts and lanes come from samples, and shape a job's bytes. Its neighbours must not change them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SamplesInANightTest {
  private var jobs: LocalJobs = _

  /** From 1,024 rows on the samples of joins are thinned, and from 1,639 on those of windows. */
  private val Settings = LocalJobs.NoBroadcasts + (JobSettings.MinRowsToSplitKey -> "1700")

  private val Neighbours = Seq("*", "id, customer").map { columns =>
    s"SELECT $columns, lag(id) OVER (PARTITION BY customer ORDER BY id) AS n FROM scans"
  }

  private val Distincts =
    "SELECT customer, count(DISTINCT hub) a, count(DISTINCT lane) b FROM scans GROUP BY customer"

  /** Each has rows of `customer`, `a` and `b`, and is planned otherwise in a night than alone. */
  private val Sources = Seq(
    Distincts,
    "SELECT customer, min(hub) a, max(hub) b FROM scans GROUP BY customer",
    "SELECT customer, max(hub) a, count(*) b FROM scans GROUP BY customer, id DIV 90000",
    "SELECT customer, max(n) a, count(*) b FROM " +
      "(SELECT id DIV 2 AS pair, customer, count(*) n FROM scans GROUP BY 1, 2) GROUP BY 1",
    "SELECT customer, hub a, lane b FROM scans WHERE hub < 20 DISTRIBUTE BY customer",
    "SELECT customer, a, b FROM (SELECT customer, hub a, lane b FROM scans WHERE hub < 10) JOIN " +
      "(SELECT /*+ REPARTITION(8, customer) */ id AS customer FROM range(0, 30000, 1, 2) LIMIT 29000) " +
      "USING (customer)"
  )

  @BeforeAll def start(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    val scans = "SELECT id, id % 30000 AS customer, pmod(hash(id, 2), 50) AS hub, " +
      "pmod(hash(id, 3), 900) AS lane FROM range(180000)"
    jobs.load("scans", scans, chunks = 16)
    jobs.load("names", "SELECT id AS k, string(id) AS name FROM range(100)")
  }

  @AfterAll def stop(): Unit = jobs.close()

  private def ranking(rows: String) =
    s"SELECT *, rank() OVER (ORDER BY a DESC, b, customer) AS place FROM ($rows)"

  private def hotJoin(rows: String) =
    s"SELECT * FROM ($rows) JOIN names ON k = IF(customer % 2 = 0, 0, customer % 100)"

  @Test def aWindowIsCutAsItIsAlone(): Unit = assertAll(Sources.map[Executable] { rows => () =>
    check(ranking(rows), Choice.SplitWindows)
  }: _*)

  @Test def aJoinIsSplitAsItIsAlone(): Unit = assertAll(Sources.map[Executable] { rows => () =>
    check(hotJoin(rows), Choice.SkewSplits)
  }: _*)

  @Test def aRuleWhoseChoiceIsNotRecordedChangesNoSample(): Unit = {
    val withRule = jobs.run(ranking(Distincts), Settings)
    val without = jobs.run(ranking(Distincts), Settings + (DisabledRules.Key -> "DistinctsByGroup"))
    assertTrue(withRule.last.lineage.exists(_.plan.exists(_.isInstanceOf[PartitionedExec])))
    assertEquals(without.choices(Choice.SplitWindows), withRule.choices(Choice.SplitWindows))
  }

  /** A retry adopts only the files of a last stage that has its own name. */
  @Test def otherCutsGiveTheLastStageAnotherName(): Unit = {
    val last = jobs.run(ranking(Distincts), Settings).last
    def idWith(change: Seq[Array[Byte]] => Seq[Array[Byte]]) = last.plan.session.withActive {
      val plan = last.plan.transformUp { case scan: StageScan =>
        scan.copy(stage = scan.stage.withPlan(scan.stage.plan.transformUp {
          case route: RouteToRangesExec =>
            val hot = route.ranges.hot.map(key => key.copy(cuts = change(key.cuts)))
            route.copy(ranges = route.ranges.copy(hot = hot))
        }))
      }
      last.withPlan(plan).id
    }
    assertEquals(last.id, idWith(_.map(_.clone())))
    assertNotEquals(last.id, idWith(cuts => cuts.updated(0, cuts(1))))
  }

  private def check(sql: String, kind: String): Unit = {
    val alone = jobs.checked(sql, Settings)
    val beside = jobs.runWith((sql +: Neighbours).map(jobs.plan(_, Settings)))
    def stagesOf(result: Result) = (result.last +: result.probes).flatMap(_.lineage).map(_.id).toSet
    assertEquals(1, alone.choices(kind).size, sql)
    assertNotEquals(stagesOf(alone), stagesOf(beside), sql)
    assertEquals(alone.choices(kind), beside.choices(kind), sql)
    assertTrue(alone.parts == beside.parts, sql)
  }
}
