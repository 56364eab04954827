package carpool.spark.plan

import scala.collection.mutable

import carpool.metadata.catalog.Table
import carpool.spark.plan.jobs.{JobPlan, PlanRules}
import carpool.spark.task.CountExec
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution._
import org.apache.spark.sql.functions.udf
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotSame, assertTrue}

/** What Spark computes once for a query is one stage, even if it has no fingerprint. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ComputedOnceTest {
  private val spark = new LocalSpark("spark.sql.execution.reuseSubquery" -> "false")

  {
    val calls = spark.session.sparkContext.longAccumulator
    spark.session.udf.register("counted", udf((n: Long) => { calls.add(1); n }))
    spark.session.udf.register("drawn", udf((n: Long) => n).asNondeterministic())
  }

  @AfterAll def stop(): Unit = spark.close()

  private def value(rows: Int) = s"(SELECT counted(id) FROM range($rows))"

  private def stagesWithFunctions(sql: String) =
    JobPlan.stagesOf(spark.stockPlan(sql), "").lineage.count { stage =>
      stage.plan.exists(_.expressions.exists(_.toString.contains("counted(")))
    }

  @Test def theCopiesOfASubqueryAreOneStage(): Unit = {
    val queries = Seq(
      s"SELECT /*+ MERGE(a) */ * FROM range(9) a JOIN range(9) b ON a.id + ${value(1)} = b.id",
      s"SELECT * FROM (SELECT id, ${value(1)} AS mark FROM range(9)) WHERE id = mark",
      s"SELECT * FROM range(9) ORDER BY id + ${value(1)}"
    )
    for (sql <- queries) assertEquals(1, stagesWithFunctions(sql), sql)
  }

  @Test def otherSubqueriesStayApart(): Unit =
    assertEquals(2, stagesWithFunctions(s"SELECT ${value(1)}, ${value(2)}"))

  @Test def twoSnapshotsOfTheSameChunksShareAShuffle(): Unit = {
    def shuffleOf(name: String) = {
      val table = new Table(name, StructType.fromDDL("id LONG").json, java.util.List.of())
      spark.stockPlan("SELECT /*+ REPARTITION(2) */ counted(id) FROM range(9)").transformUp {
        case range: RangeExec => ChunkScan(new Snapshot(table), Seq(0), range.output)
      }
    }
    val last = JobPlan.stagesOf(UnionExec(Seq("t", "t", "other").map(shuffleOf)), "")
    assertEquals(
      Seq("t", "other"),
      last.inputs.distinctBy(_.id).map(_.scans.head.snapshot.toString)
    )
  }

  @Test def aRecursionInASubqueryIsRunOnceForAllItsCopies(): Unit = {
    val plan = spark.stockPlan(
      """WITH RECURSIVE r(n) AS (SELECT counted(id) FROM range(1) UNION ALL SELECT n + 1 FROM r WHERE n < 3)
        |SELECT * FROM (SELECT id, (SELECT max(n) FROM r) AS mark FROM range(9)) WHERE id = mark""".stripMargin
    )
    assertEquals(1, runsOfRecursions(plan))
  }

  @Test def aRandomRecursionIsRunOnceForOneClauseAndTwiceForTwoUsesOfAFrame(): Unit = {
    val clause =
      "WITH RECURSIVE r(n) AS (SELECT drawn(id) FROM range(1) UNION ALL SELECT n + 1 FROM r WHERE n < 3)"
    val readTwice = spark.stockPlan(s"$clause SELECT * FROM r UNION ALL SELECT * FROM r")
    assertEquals(1, runsOfRecursions(readTwice))
    val frame = spark.session.sql(s"$clause SELECT * FROM r")
    assertEquals(2, runsOfRecursions(frame.union(frame).queryExecution.executedPlan))
  }

  /** The session's rules know by reference which snapshots follow their table. */
  @Test def aLevelIsPlannedWithASnapshotThatDoesNotFollowItsTable(): Unit = {
    val followed =
      new Snapshot(new Table("t", StructType.fromDDL("id LONG").json, java.util.List.of()))
    val anchor = spark.session.sessionState.executePlan(StoredTable(followed)).analyzed
    val plan = spark
      .stockPlan(
        "WITH RECURSIVE r(n) AS (SELECT id FROM range(1) UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT * FROM r"
      )
      .transformUp { case loop: UnionLoopExec => loop.copy(anchor = anchor) }
    val read = mutable.Buffer.empty[Snapshot]
    def planOf(level: LogicalPlan) = {
      assertTrue(level.analyzed, "the analyzer would refuse some optimized plans")
      read ++= level.collect { case scan: StoredTable => scan.snapshot }
      LocalTableScanExec(level.output, Nil, None)
    }
    new Recursion(PlanRules, "", planOf, _ => Array.emptyByteArray).unroll(plan)
    assertEquals(Seq(followed.table), read.map(_.table).toSeq)
    assertNotSame(followed, read.head)
  }

  private def runsOfRecursions(plan: SparkPlan): Int = {
    val fetched = mutable.Buffer.empty[Stage]
    val recursion = new Recursion(
      PlanRules,
      "",
      level => spark.session.sessionState.executePlan(level).executedPlan,
      stage => { fetched += stage; Array.emptyByteArray }
    )
    recursion.unroll(plan)
    fetched.count(_.plan.isInstanceOf[CountExec])
  }
}
