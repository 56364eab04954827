package carpool.spark.adaptive

import java.nio.file.Path

import scala.util.Random

import carpool.spark.adaptive.LocalJobs.Result
import carpool.spark.plan.{JobSettings, Stage}
import org.apache.spark.sql.execution.ExpandExec
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.junit.jupiter.api._
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.io.TempDir

/** Tests [[DistinctsByGroup]] and [[UselessPartials]]. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AggregatesFromSamplesTest {
  private val Always = Map(JobSettings.MinRowsToSplitKey -> "0")
  private val Never = Map(JobSettings.MinRowsToSplitKey -> s"${Long.MaxValue}")

  private var jobs: LocalJobs = _

  @BeforeAll def load(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    // A truck mostly has one driver, and `a`, `b` and `c` have nothing to do with each other.
    jobs.load(
      "t",
      """SELECT *, nullif(truck * 3 + int(id % 50 = 0), 6) AS driver, concat('t', truck) AS plate FROM (
        |  SELECT id, nullif(pmod(hash(id, 1), 60), 7) AS cell, if(id % 9 = 0, id % 40, 0) AS hot,
        |    nullif(pmod(hash(id, 2), 30), 1) AS truck, pmod(hash(id, 3), 4) AS a, pmod(hash(id, 4), 4) AS b,
        |    pmod(hash(id, 5), 4) AS c, nullif(id % 1000, 5) / 8D AS x, CAST(id / 7 AS DECIMAL(12, 2)) AS price
        |  FROM range(32000))""".stripMargin,
      chunks = 8
    )
    jobs.load("names", "SELECT id AS cell, concat('n', id % 50) AS name FROM range(60)", chunks = 1)
  }

  @AfterAll def stop(): Unit = jobs.close()

  @Test def valuesThatGoTogetherAreSentAsCombinations(): Unit = for (
    sql <- Seq(
      "SELECT cell, count(DISTINCT truck), count(DISTINCT driver) FROM t GROUP BY 1",
      """SELECT name, count(DISTINCT plate), sum(DISTINCT driver), count(*), sum(price), max(x),
        |  count(x) FILTER (WHERE a = 1) FROM t JOIN names USING (cell) GROUP BY 1""".stripMargin
    )
  ) assertEquals(Seq("aggregate", "expand aggregate"), steps(checked(sql)).takeRight(2), sql)

  @Test def independentValuesAreSentAsCopiesButOnlyOnce(): Unit = assertEquals(
    Seq("expand aggregate", "aggregate"),
    steps(
      checked(
        "SELECT cell, count(DISTINCT a), count(DISTINCT b), count(DISTINCT c) FROM t GROUP BY 1"
      )
    )
  )

  @Test def aLargeGroupIsStillSpreadByItsValues(): Unit = {
    val sql = "SELECT hot, count(DISTINCT id), count(DISTINCT price) FROM t GROUP BY 1"
    val large = jobs.checked(sql, Map(JobSettings.MinRowsToSplitKey -> "1000"))
    assertEquals((1, 3), (large.probes.size, steps(large).size))

    // From a hundred times the threshold, NeighbourKeys takes its two samples as well.
    val huge = checked(sql)
    val areOfNeighbours = huge.probes.map(_.plan.isInstanceOf[ValueStepsExec])
    assertEquals((Seq(false, true, true), 3), (areOfNeighbours, steps(huge).size))
    assertEquals(huge.parts, large.parts)
  }

  @Test def whatFollowsNeedsNoOtherShuffle(): Unit = {
    val sql = """SELECT *, sum(n) OVER (PARTITION BY cell) FROM (
                |  SELECT cell, count(DISTINCT truck) n, count(DISTINCT driver) FROM t GROUP BY 1)"""
    assertEquals(2, steps(checked(sql.stripMargin)).size)
  }

  @Test def nothingIsSampledWhereTheOrderOfRowsWouldShow(): Unit = for (
    sql <- Seq(
      "SELECT cell, count(DISTINCT truck), count(DISTINCT driver), sum(x) FROM t GROUP BY 1",
      "SELECT cell, count(DISTINCT truck), sum(DISTINCT x) FROM t GROUP BY 1",
      "SELECT id, min(x), sum(x) FROM t GROUP BY 1"
    )
  ) assertEquals(Nil, checked(sql).probes, sql)

  @Test def groupingSetsMayCountTheDistinctValuesOfAnExpression(): Unit = for {
    keys <- Seq("ROLLUP (cell)", "CUBE (cell, a)", "GROUPING SETS ((cell), (cell, a))")
    value <- Seq("CASE WHEN b = 1 THEN truck END", "x")
  } checked(s"SELECT cell, count(DISTINCT $value) FROM t GROUP BY $keys")

  @Test def aScanThatIsSharedStaysShared(): Unit = {
    val sql = "SELECT price, count(DISTINCT truck), count(DISTINCT driver) FROM t GROUP BY 1"
    val window = "SELECT price, truck, lag(driver) OVER (PARTITION BY price ORDER BY id) FROM t"
    val shared = jobs.runWith(Seq(sql, window).map(jobs.plan(_, Always)))
    assertEquals("", steps(shared).head)
    assert(!shared.probes.exists(_.plan.exists(_.isInstanceOf[ExpandExec])))
    assertEquals(jobs.run(sql, Always).parts, shared.parts)
  }

  @Test def aPartialAggregateGoesOnlyIfItShrinksNothingAndRepeatsAColumn(): Unit = {
    def firstStep(sql: String) = steps(checked(sql)).head
    assertEquals(
      "",
      firstStep("SELECT id DIV 4000, id % 4000, min(x), max(x), count(*) FROM t GROUP BY 1, 2")
    )
    assertEquals("", firstStep("SELECT id % 4000, min(x), max(x) FROM t GROUP BY 1"))
    assertEquals("aggregate", firstStep("SELECT id DIV 2, min(x), max(x) FROM t GROUP BY 1"))
    assertEquals("aggregate", firstStep("SELECT id, max(x), count(*) FROM t GROUP BY 1"))
  }

  @Test def randomDistinctsGiveSparksRowsInTheSameFiles(): Unit = {
    val random = new Random(Integer.getInteger("aggregate.seed", 1).longValue)
    def pick(values: String*) = values(random.nextInt(values.size))
    def filter = pick("", "", "", " FILTER (WHERE a = 1)", " FILTER (WHERE truck > 9)")
    def value =
      pick("truck", "driver", "plate", "cell", "truck % 5", "x", "truck, a", "struct(truck)")
    def other =
      pick("count(*)", "count(x)", "sum(price)", "min(x)", "max(driver)", "count(cell, x)")
    val rewritten = Seq.fill(16) {
      val calls = Seq.fill(2 + random.nextInt(2))(s"count(DISTINCT $value)$filter") ++
        Seq.fill(random.nextInt(3))(other + filter)
      val keys = pick("cell", "cell, a", "cell + 1", "ROLLUP(cell, a)", "string(cell)")
      steps(checked(s"SELECT ${calls.mkString(", ")} FROM t GROUP BY $keys"))
    }
    assert(rewritten.count(_.size == 2) >= 5, rewritten)
  }

  /** Fails unless it gives stock Spark's rows, in the files and the order that it gives unsampled. */
  private def checked(sql: String): Result = {
    val result = jobs.checked(sql, Always)
    assertEquals(jobs.run(sql, Never).parts, result.parts, sql)
    result
  }

  /** What each stage does, in the order of its rows. */
  private def steps(result: Result): Seq[String] = result.last.lineage.map { stage: Stage =>
    val names = stage.plan.collect {
      case _: ExpandExec => "expand"
      case _: BaseAggregateExec => "aggregate"
    }
    names.reverse.distinct.mkString(" ")
  }
}
