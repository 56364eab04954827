package carpool.spark.plan.rules

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.spark.operators.StableSortExec
import carpool.spark.plan.{LocalSpark, SpillCounter}
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.{HashAggregateExec, SortAggregateExec}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api._
import org.junit.jupiter.api.io.TempDir

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RepeatableTest {
  import RepeatableTest._

  private var spark: LocalSpark = _

  @BeforeAll def start(): Unit = spark = withTable(new LocalSpark())

  @AfterAll def stop(): Unit = spark.close()

  @Test def spillingInAnotherJvmChangesNoRowAndNoOrder(@TempDir folder: Path): Unit = {
    val cramped = LocalSpark.inFreshJvm(classOf[RepeatableTest], folder)
    assertThat(cramped.size).isEqualTo(Spilling.size)
    for ((sql, crampedOutcome) <- Spilling.zip(cramped)) {
      val (roomy, spilled) = SpillCounter.watch(digests(spark, spark.repeatablePlan(sql)))
      assert(!spilled, s"spilled in spite of room: $sql")
      assert(crampedOutcome == outcome(roomy, spilled = true), s"$crampedOutcome for $sql")
    }
  }

  @Test def rowsAreThoseOfStockSpark(): Unit = for (sql <- Exact) {
    val ours = rowDigests(spark, spark.repeatablePlan(sql))
    assert(ours.sorted == rowDigests(spark, spark.stockPlan(sql)).sorted, sql)
  }

  @Test def limitsGiveTheRowsOfAStableSortInOrder(): Unit = {
    val all = longs(spark.repeatablePlan("SELECT id FROM t ORDER BY few DESC"))
    for ((limit, offset) <- Seq((1, 0), (700, 0), (700, 300), (30000, 5), (Rows + 1, 0))) {
      val plan =
        spark.repeatablePlan(s"SELECT id FROM t ORDER BY few DESC LIMIT $limit OFFSET $offset")
      assert(longs(plan) == all.slice(offset, offset + limit), s"limit $limit offset $offset")
    }
    assert(longs(spark.repeatablePlan("SELECT id FROM t LIMIT 3 OFFSET 2")) == Seq(2, 3, 4))
    assert(longs(spark.repeatablePlan(s"SELECT id FROM t OFFSET ${Rows - 1}")) == Seq(Rows - 1))
    val tail = CollectTailExec(2, spark.stockPlan("SELECT id FROM t"))
    assert(longs(Repeatable(tail)) == Seq(Rows - 2, Rows - 1))
  }

  @Test def noOperatorHidesAShuffleOrAnUnstableSort(): Unit = for (sql <- Spilling ++ Exact) {
    spark.repeatablePlan(sql).foreach {
      case hidden @ (_: SortExec | _: TakeOrderedAndProjectExec | _: CollectLimitExec) =>
        Assertions.fail(s"${hidden.nodeName} in $sql")
      case _ =>
    }
  }

  @Test def extremesOfZerosIgnoreOrderWithAndWithoutGeneratedCode(): Unit =
    for {
      mode <- Seq("NO_CODEGEN", "FALLBACK")
      kind <- Seq("FLOAT", "DOUBLE")
      zeros <- Seq(Seq("-0.0", "0.0"), Seq("0.0", "-0.0"))
    } {
      spark.session.conf.set("spark.sql.codegen.factoryMode", mode)
      val values = zeros.map(zero => s"(1, '$zero')").mkString(", ")
      val plan = spark.repeatablePlan(
        s"""SELECT concat_ws(' ', k, min(CAST(x AS $kind)), max(CAST(x AS $kind)))
           |FROM VALUES $values, (1, NULL), (2, 'NaN'), (2, '5'), (3, NULL), (4, '-0.0') AS v(k, x)
           |GROUP BY k""".stripMargin
      )
      val lines = spark.rows(plan).map(_.getString(0)).sorted
      assert(lines == Seq("1 -0.0 0.0", "2 5.0 NaN", "3", "4 -0.0 -0.0"), lines)
    }

  @Test def onlyWhatNeedsSortingIsSorted(): Unit = {
    def shape(sql: String) = spark
      .repeatablePlan(sql)
      .collect {
        case _: StableSortExec => "sort"
        case _: HashAggregateExec => "hash"
        case _: SortAggregateExec => "fold"
        case _: ShuffleExchangeExec => "exchange"
      }
      .mkString(" ")
    assertThat(shape("SELECT few, max(x), sum(id) FROM t GROUP BY few"))
      .isEqualTo("sort hash exchange sort hash")
    assertThat(shape("SELECT few, sum(x) FROM t GROUP BY few"))
      .isEqualTo("fold sort exchange fold sort")
    assertThat(shape("SELECT max(n) FROM (SELECT count(*) n FROM t GROUP BY few)"))
      .isEqualTo("hash exchange hash hash exchange sort hash")
    assertThat(shape("SELECT first(n) FROM (SELECT count(*) n FROM t GROUP BY few)"))
      .isEqualTo("hash exchange hash sort hash exchange sort hash")
  }

  private def longs(plan: SparkPlan): Seq[Long] = spark.rows(plan).map(_.getLong(0))
}

object RepeatableTest {
  private val Rows = 240000

  /** Each needs more memory than [[LocalSpark.Cramped]] gives. */
  private val Spilling = Seq(
    "SELECT few, sum(x), avg(x), stddev(x), first(id), last(id), max_by(id, tie) FROM t GROUP BY few",
    "SELECT many, sum(x) FROM t GROUP BY many",
    "SELECT few, collect_list(id), listagg(s), percentile_approx(x, 0.5), mode(tie) FROM t GROUP BY few",
    """SELECT few, collect_set(s), collect_set(x), collect_set(struct(tie, s)), collect_set(array(id)),
      |  collect_set(CAST(s AS BINARY)), collect_set(CAST(id AS DECIMAL(30, 2)))
      |FROM t GROUP BY few""".stripMargin,
    "SELECT many, count(*), sum(id), min(zero), max(zero), max(x) FROM t GROUP BY many",
    "SELECT count(*), min(id), rand(7) FROM t GROUP BY many",
    "SELECT DISTINCT many, s FROM t",
    "SELECT many, min(s) FROM t GROUP BY many",
    "SELECT collate(s, 'UTF8_LCASE'), count(*) FROM t GROUP BY 1",
    "SELECT few, count(DISTINCT many), sum(DISTINCT x) FROM t GROUP BY few",
    "SELECT few, sum(DISTINCT x), sum(x) FROM t GROUP BY few",
    "SELECT sum(n * 0.1D) FROM (SELECT sum(id) n FROM t GROUP BY many)",
    "SELECT * FROM t SORT BY few NULLS LAST, s DESC",
    "SELECT id, lag(id) OVER w, row_number() OVER w FROM t WINDOW w AS (PARTITION BY few ORDER BY tie)",
    "SELECT id, sum(x) OVER (ORDER BY few) FROM t",
    "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY many ORDER BY tie) n FROM t) WHERE n = 1",
    "SELECT /*+ MERGE(a) */ a.id, b.id FROM t a FULL JOIN t b ON a.many = b.many AND a.tie = b.tie",
    "SELECT many, count(*) FROM t GROUP BY many LIMIT 100 OFFSET 7",
    "SELECT many, count(*) n FROM t GROUP BY many ORDER BY n LIMIT 100",
    "SELECT id, s FROM t ORDER BY few LIMIT 100000"
  )

  /** Queries with one right answer, as a multiset. */
  private val Exact = Seq(
    "SELECT few, count(*), sum(id), min(x), max(x), min(s), sum(tie * 0.5D) FROM t GROUP BY few",
    "SELECT count(*) + 1, max(x) FROM t GROUP BY few, tie",
    "SELECT few + 1 FROM t GROUP BY few, tie",
    "SELECT few, count(DISTINCT many), max(x), avg(tie) FROM t GROUP BY few",
    "SELECT few, count(DISTINCT many), count(DISTINCT s), min(x) FROM t GROUP BY few",
    """SELECT few, count(DISTINCT s, tie), count(DISTINCT tie) FILTER (WHERE id > 9), max(id),
      |  sum(DISTINCT many % 7) / count(DISTINCT zero), count(DISTINCT few, many, s)
      |FROM t GROUP BY few HAVING count(DISTINCT id) > 1""".stripMargin,
    "SELECT max(gid), count(*) FROM (SELECT DISTINCT tie AS gid, few FROM t GROUP BY CUBE(tie, few))",
    "SELECT count(DISTINCT many), max(x) FILTER (WHERE tie = 1), max(DISTINCT x) FROM t",
    "SELECT few, tie, sum(CAST(id AS DECIMAL(20, 2))) FROM t GROUP BY ROLLUP(few, tie)",
    "SELECT few, array_sort(collect_list(id)), percentile(id, 0.5) FROM t GROUP BY few",
    "SELECT zero, array(tie), struct(few), count(*) FROM t GROUP BY 1, 2, 3",
    "SELECT map(tie, few), make_interval(tie), count(*) FROM t GROUP BY 1, 2",
    "SELECT id, rank() OVER (PARTITION BY few ORDER BY s) FROM t",
    "SELECT /*+ MERGE(a) */ a.id, b.id FROM t a JOIN t b ON a.many + 1 = b.many AND a.s = b.s",
    "SELECT id + 1 FROM t ORDER BY s DESC, id LIMIT 50 OFFSET 20",
    "SELECT count(*) FROM (SELECT * FROM t SORT BY s LIMIT 10)",
    "SELECT few, sum(x) FROM t WHERE x > 1e300 GROUP BY few ORDER BY 2"
  )

  private def withTable(spark: LocalSpark): LocalSpark = {
    spark.session.sql(
      s"""CREATE TEMPORARY VIEW t AS SELECT id,
         |  nullif(pmod(hash(id, 1), 100), 3) AS few,
         |  pmod(hash(id, 2), ${Rows / 2}) AS many,
         |  pmod(hash(id, 3), 3) AS tie,
         |  hash(id, 4) / 7D * pow(10, id % 9) AS x,
         |  pmod(hash(id, 5), 2) * 0D * (pmod(hash(id, 6), 2) - 0.5D) AS zero,
         |  nullif(concat(if(hash(id, 7) > 0, 'a', 'A'), pmod(hash(id, 8), 999)), 'a1') AS s
         |FROM range($Rows)""".stripMargin
    )
    spark
  }

  private def rowDigests(spark: LocalSpark, plan: SparkPlan): Seq[Long] = {
    val schema = plan.schema
    val digests = spark.executable(plan).execute().mapPartitions { rows =>
      val toUnsafe = UnsafeProjection.create(schema)
      rows.map(row => Digest.of(toUnsafe(row).getBytes).low)
    }
    digests.collect().toSeq
  }

  /** Of the sequences that leave the root and that enter each exchange. */
  private def digests(spark: LocalSpark, plan: SparkPlan): Seq[Digest] =
    (plan +: plan.collect { case exchange: ShuffleExchangeExec => exchange.child })
      .map(rowDigests(spark, _).foldLeft(Digest.hasher())(_.putLong(_)).finish())

  private def outcome(digests: Seq[Digest], spilled: Boolean) =
    s"${digests.mkString(" ")} spilled=$spilled"

  /** The cramped side of the comparison. */
  def main(args: Array[String]): Unit = {
    val spark = withTable(new LocalSpark(LocalSpark.Cramped: _*))
    val outcomes = Spilling.map { sql =>
      val (cramped, spilled) = SpillCounter.watch(digests(spark, spark.repeatablePlan(sql)))
      outcome(cramped, spilled)
    }
    Files.write(Path.of(args(0)), outcomes.asJava)
    spark.close()
  }
}
