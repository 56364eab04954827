package carpool.spark.expression

import java.nio.file.{Files, Path}

import scala.util.{Random, Try}

import carpool.link.Digest
import carpool.spark.adaptive.LocalJobs
import carpool.spark.adaptive.LocalJobs.Result
import carpool.spark.aggregate.{BatchedAggregateExec, BatchedAggregates}
import carpool.spark.operators.StableSortExec
import carpool.spark.plan.{JobSettings, Stage}
import carpool.spark.plan.rules.TopRowsExec
import carpool.spark.plan.sharing.SharedScans
import carpool.spark.task.{AttachExec, Choice}
import carpool.spark.window.{CompiledWindowExec, CompiledWindows}
import org.apache.spark.sql.execution.{ExpandExec, GenerateExec, SparkPlan}
import org.apache.spark.sql.execution.joins.{BroadcastHashJoinExec, SortMergeJoinExec}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/**
 * Puts [[RandomExpressions]] wherever Carpool moves or evaluates one. If stock Spark gives rows, the job
 * must give the same, and the same bytes alone and in a night. `-Dexpressions.seed=7` draws others, and
 * `-Dexpressions.queries=50` more for each shape.
 */
class RandomExpressionsTest {
  import RandomExpressionsTest._

  @Test def jobsGiveSparksRowsAndTheSameBytesInANight(@TempDir folder: Path): Unit = {
    val jobs = new LocalJobs(folder, "spark.sql.extensions" -> classOf[NullCounter].getName)
    try {
      AsInSpark.load(jobs, "t", RandomExpressions.Orders, chunks = 8)
      AsInSpark.load(jobs, "shops", "SELECT id shop, id % 9 size FROM range(70)", chunks = 1)
      val random = new Random(Integer.getInteger("expressions.seed", 1).longValue)
      assertEquals("", Shapes.flatMap(problemsOf(_, jobs, random)).mkString("\n"))
    } finally jobs.close()
  }

  private def problemsOf(shape: Shape, jobs: LocalJobs, random: Random): Seq[String] = {
    val count = Integer.getInteger("expressions.queries", 2).intValue
    // Spark too defeats some guards, and such a query has no rows to compare.
    val sound = LazyList
      .fill(20 * count)(shape.query(new RandomExpressions(random)))
      .flatMap(sql => Try(sql -> jobs.onStockSpark(sql)).toOption)
    val drawn = sound.map { case (sql, expected) =>
      sql -> Try {
        val result = jobs.run(sql, shape.settings)
        val wrong = (expected.diff(result.sorted).take(2), result.sorted.diff(expected).take(2))
        assertEquals((Nil, Nil), wrong, "the missing and the extra rows")
        val plans = (sql +: Neighbours).map(jobs.plan(_, shape.settings))
        def bytesOf(last: Stage) =
          jobs.files(plans.head, last).map(file => Digest.of(Files.readAllBytes(file)))
        val inANight = new SharedScans(plans).stagesOf(plans.head)
        assertEquals(bytesOf(plans.head.stages), bytesOf(inANight), "the files in a night")
        shape.hasItsRule(result)
      }
    }
    // A rule may leave a query alone, as replies do one with a UDF. Only those that it takes count.
    val taken = drawn.scanLeft(0)((sum, it) => if (it._2.getOrElse(true)) sum + 1 else sum)
    val outcomes = drawn.take(taken.takeWhile(_ < count).size)
    val errors = outcomes.flatMap { case (sql, outcome) =>
      outcome.failed.toOption.map(error => s"$sql: ${AsInSpark.firstLine(error)}")
    }
    errors ++ Option.unless(outcomes.exists(_._2.getOrElse(false))) {
      s"no query met the rule that it was drawn for: ${sound.headOption.map(_._1)}"
    }
  }
}

private object RandomExpressionsTest {
  private val Plain = LocalJobs.NoBroadcasts
  private val Splitting = LocalJobs.SplitAll
  private val Replying = Plain + (JobSettings.RepliesKey -> "0")

  /** They share a shuffle of the table by `shop`. */
  private val Neighbours = Seq("*", "id, shop").map(it => s"SELECT $it FROM t DISTRIBUTE BY shop")

  private final case class Shape(settings: Map[String, String], hasItsRule: Result => Boolean)(
      val query: RandomExpressions => String
  )

  private def has(operator: Class[_ <: SparkPlan])(result: Result) = result.last.lineage.exists {
    stage => CompiledWindows(BatchedAggregates(stage.plan)).exists(operator.isInstance)
  }

  private def chose(kind: String)(result: Result) = result.choices(kind).nonEmpty

  private val ByShop = "OVER (PARTITION BY shop ORDER BY id)"

  private val sorts = Seq[RandomExpressions => String](
    e => s"SELECT id, ${e.number} x, ${e.test} y FROM t WHERE ${e.test} SORT BY ${e.number}, id",
    e => s"SELECT id, ${e.number} x FROM t ORDER BY ${e.test}, ${e.number}, id",
    e => s"SELECT shop, median(${e.number}) x FROM t WHERE ${e.test} GROUP BY shop"
  ).map(Shape(Plain, has(classOf[StableSortExec]))(_))

  private val aggregates = Seq[RandomExpressions => String](
    e =>
      s"SELECT shop, sum(${e.number}) FILTER (WHERE ${e.test}) x, " +
        s"count(*) FILTER (WHERE ${e.test}) y FROM t GROUP BY shop",
    e => s"SELECT shop, avg(${e.number}) x, max(${e.number}) y FROM t WHERE ${e.test} GROUP BY 1",
    e => s"SELECT ${e.test} k, ${e.number} l, sum(${e.number}) x FROM t GROUP BY 1, 2",
    e =>
      s"SELECT shop, max(${e.risky}) FILTER (WHERE flag) x, min(${e.number}) y FROM t GROUP BY 1",
    e =>
      s"SELECT array(shop) k, avg(${e.number}) / sum(qty) x FROM t GROUP BY 1 HAVING sum(qty) <> 0"
  ).map(Shape(Splitting, has(classOf[BatchedAggregateExec]))(_))

  private val copies = Seq[RandomExpressions => String](
    e =>
      s"SELECT shop, count(DISTINCT ${e.number}) x, count(DISTINCT ${e.test}) y FROM t GROUP BY 1",
    e => s"SELECT shop, ${e.test} k, sum(${e.number}) x FROM t GROUP BY ROLLUP(1, 2)"
  ).map(Shape(Splitting, has(classOf[ExpandExec]))(_))

  private def window(e: RandomExpressions) =
    s"SELECT id, x, ${e.test} y, w FROM (SELECT *, ${e.number} x, sum(${e.number}) $ByShop w " +
      s"FROM t WHERE ${e.test}) WHERE ${e.test}"

  private def firstRows(e: RandomExpressions) =
    s"SELECT id, ${e.number} x FROM (SELECT *, row_number() OVER " +
      s"(PARTITION BY shop ORDER BY ${e.number}, id) r FROM t WHERE ${e.test}) WHERE r < 3"

  private def join(kind: String)(e: RandomExpressions) =
    s"SELECT id, size, ${e.number} x FROM t $kind JOIN shops u " +
      s"ON t.shop = u.shop AND (size > 6 OR ${e.test}) WHERE ${e.test}"

  private val Shapes = sorts ++ aggregates ++ copies ++ Seq(
    Shape(Plain, has(classOf[TopRowsExec])) { e =>
      s"SELECT id, ${e.number} x FROM t ORDER BY ${e.test}, ${e.number}, id LIMIT 50"
    },
    Shape(Plain, has(classOf[CompiledWindowExec]))(window),
    Shape(Splitting, chose(Choice.SplitWindows))(window),
    Shape(Replying, has(classOf[AttachExec]))(window),
    Shape(Plain, has(classOf[CompiledWindowExec]))(firstRows),
    Shape(Replying, has(classOf[AttachExec]))(firstRows),
    Shape(Plain, has(classOf[SortMergeJoinExec]))(join("LEFT")),
    Shape(Splitting, chose(Choice.SkewSplits))(join("INNER")),
    Shape(Replying, has(classOf[AttachExec]))(join("INNER")),
    Shape(Plain, has(classOf[BroadcastHashJoinExec])) { e =>
      s"SELECT /*+ BROADCAST(u) */ id, x, y FROM (SELECT id, shop, ${e.risky} x, ${e.number} y " +
        "FROM t) JOIN (SELECT shop FROM shops WHERE (shop + size * 5) % 5 > 0) u USING (shop)"
    },
    Shape(Plain, has(classOf[GenerateExec])) { e =>
      s"SELECT id, v, ${e.number} x FROM t LATERAL VIEW explode(a) AS v " +
        s"WHERE ${e.test} DISTRIBUTE BY shop"
    }
  )
}
