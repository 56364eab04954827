package carpool.spark.aggregate

import java.nio.file.Path

import scala.util.{Random, Using}

import carpool.link.Digest
import carpool.spark.operators.StableSortExec
import carpool.spark.plan.{LocalSpark, SpillCounter}
import carpool.spark.plan.rules.RedundantSteps
import carpool.spark.sort.{ColumnOrder, PageBuffer, SortKey, StableSorter}
import org.apache.spark.{SparkThrowable, TaskContext}
import org.apache.spark.scheduler.carpool.Subtask
import org.apache.spark.sql.Encoders
import org.apache.spark.sql.catalyst.expressions.{
  BoundReference,
  If,
  IsNaN,
  Literal,
  UnsafeProjection
}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.types.{DoubleType, StructType}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.io.TempDir

/** `-Daggregate.seed=7 -Daggregate.queries=500` tries other random queries. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BatchedAggregateTest {
  import BatchedAggregateTest._

  private var folder: Path = _

  @BeforeAll def makeFolder(@TempDir made: Path): Unit = folder = made

  @Test def rowsAreSparksAndTheirOrderIsThatOfASortWithAnyMemory(): Unit = {
    val random = new Random(Seed)
    val queries = Spilling ++ OfSortedRows ++ Seq.fill(Queries)(RandomAggregates.query(random))
    val roomy = withSpark() { spark =>
      queries.map { sql =>
        val sequences = sequencesOf(spark, batched(spark, sql))
        assert(sequences == sequencesOf(spark, spark.repeatablePlan(sql)), s"other order: $sql")
        val stock = rowsOf(spark, stockWithStableSorts(spark, sql))
        assert(sequences.head.sorted == stock.sorted, s"other rows than Spark's: $sql")
        sequences.map(_.hashCode)
      }
    }
    withSpark(LocalSpark.Cramped: _*) { spark =>
      for ((sql, expected) <- queries.zip(roomy)) {
        val (sequences, spilled) = SpillCounter.watch(sequencesOf(spark, batched(spark, sql)))
        assert(sequences.map(_.hashCode) == expected, s"other bytes with little memory: $sql")
        assert(spilled || !Spilling.contains(sql), s"did not spill: $sql")
      }
    }
  }

  @Test def groupsThatSpillForASubtaskOutlastIt(): Unit = withSpark(LocalSpark.Cramped: _*) {
    spark =>
      spark.session
        .range(0, 40000, 1, 1)
        .mapPartitions(_.tapEach(id => if (id == 30000) wantAllMemoryInASubtask()))(Encoders.LONG)
        .createOrReplaceTempView("pressed")
      val (rows, spilled) = SpillCounter.watch {
        rowsOf(spark, batched(spark, "SELECT value, count(*) FROM pressed GROUP BY value"))
      }
      assert(spilled)
      assertThat(rows.size).isEqualTo(40000)
  }

  @Test def overflowsAndErrorsAreSparks(): Unit = withSpark() { spark =>
    val huge = s"CAST('${"9" * 38}' AS DECIMAL(38, 0))"
    val outcomes = for {
      isAnsi <- Seq(true, false)
      call <- Seq(
        "sum(edge)",
        "try_sum(edge)",
        s"sum(if(flag, $huge, 1))",
        s"avg(if(flag, $huge, 1))",
        s"try_sum(if(id % 9000 = 0, $huge, -1))",
        // Around the 18 digits that fit a long.
        "sum(big + price), sum(big * few), max(big - 0.5), sum(price * price * price), avg(big)",
        "sum(big * big * big)",
        "min(try_multiply(big * big, big))",
        "CAST(sum(if(id = 5, CAST(0.999999999999999999 AS DECIMAL(20, 18)), 0)) AS INT)",
        "sum(100 DIV few)",
        "sum(100 DIV few) FILTER (WHERE few <> 0)",
        "first(100 DIV (id - 20000))"
      )
    } yield {
      spark.session.conf.set("spark.sql.ansi.enabled", isAnsi)
      val sql = s"SELECT word, $call FROM t GROUP BY word"
      val stock = outcome(spark, spark.stockPlan(sql))
      assert(outcome(spark, batched(spark, sql)) == stock, s"$sql, ANSI $isAnsi")
      stock
    }
    assertThat(outcomes.count(_.isLeft)).isEqualTo(5)
  }

  @Test def aMapSendsOnlyTheUsualNaN(): Unit = withSpark() { spark =>
    // On x86 the sum of opposite infinities is a NaN with its sign set.
    val plan = batched(spark, "SELECT few, sum(odd) FROM t WHERE NOT isnan(odd) GROUP BY 1")
    val partial = plan.collectFirst { case exchange: ShuffleExchangeExec => exchange.child }.get
    val sums =
      spark.rows(partial).map(row => java.lang.Double.doubleToRawLongBits(row.getDouble(1)))
    assert(sums.distinct == Seq(java.lang.Double.doubleToRawLongBits(Double.NaN)))
  }

  @Test def timesInUtcAreTakenApartByArithmetic(): Unit = withSpark() { spark =>
    val sql = "SELECT few, max(time + INTERVAL '1' HOUR), sum(minute(time)) FROM t GROUP BY 1"
    val plan = batched(spark, sql)
    assert(sequencesOf(spark, plan) == sequencesOf(spark, spark.repeatablePlan(sql)))
    val partial = plan.collectFirst { case exchange: ShuffleExchangeExec => exchange.child }.get
    val (_, code, _) = debug.codegenStringSeq(spark.executable(partial)).head
    assertThat(code).doesNotContain("DateTimeUtils")
  }

  @Test def onlyWhatItCannotProveIsLeftToSpark(): Unit = withSpark() { spark =>
    def shape(sql: String) = batched(spark, sql)
      .collect {
        case aggregate: BatchedAggregateExec => if (aggregate.isSorted) "sorted" else "batched"
        case _: BaseAggregateExec => "spark"
        case _: StableSortExec => "sort"
      }
      .mkString(" ")
    assertThat(shape("SELECT name, avg(x), min(text) FROM t GROUP BY 1")).isEqualTo("sorted sorted")
    assertThat(shape("SELECT day, odd, count(*) FROM t GROUP BY 1, 2")).isEqualTo("sorted sorted")
    assertThat(shape("SELECT pair, avg(x) FROM t GROUP BY 1"))
      .isEqualTo("sort batched sort batched")
    assertThat(shape("SELECT max(n) FROM (SELECT count(*) n FROM t GROUP BY few)"))
      .isEqualTo("spark spark batched sorted")

    for (
      (sql, reason) <- Seq(
        "SELECT few, collect_list(id) FROM t GROUP BY 1" -> "collect_list() keeps its state",
        "SELECT collate(word, 'UTF8_LCASE') k, sum(x) FROM t GROUP BY 1" -> "has a collation",
        "SELECT few, last(filter(list, n -> n > 0)) FROM t GROUP BY 1" -> "filter() within last()",
        "SELECT few, sum(big), min(word) FROM t GROUP BY 1" -> "decimals of 38 digits"
      )
    ) {
      assertThat(BatchedAggregates.fallbacksIn(spark.repeatablePlan(sql)).last).contains(reason)
      assertThat(shape(sql)).contains("spark")
      val rows = rowsOf(spark, batched(spark, sql))
      assert(rows == rowsOf(spark, spark.repeatablePlan(sql)), sql)
    }
  }

  @Test def outsideWholeStageCodeTheRowsAreTheSame(): Unit = withSpark() { spark =>
    def check(sql: String) = {
      val plan = batched(spark, sql)
      assert(plan.exists(_.isInstanceOf[BatchedAggregateExec]), sql)
      assert(sequencesOf(spark, plan) == sequencesOf(spark, spark.repeatablePlan(sql)), sql)
    }
    check(s"SELECT few, avg(x), ${sums(120)} FROM t GROUP BY 1")
    check(
      """SELECT filter(array(small), n -> n > 0), avg(aggregate(list, 0, (a, n) -> a + n) * price),
        |  count(*) FILTER (WHERE exists(list, n -> n = 1)), sum(size(transform(list, n -> n)))
        |FROM t GROUP BY small""".stripMargin
    )
    spark.session.conf.set("spark.sql.codegen.wholeStage", false)
    val random = new Random(Seed + 1)
    Seq.fill(Queries / 4)(RandomAggregates.query(random)).foreach { sql =>
      if (BatchedAggregates.fallbacksIn(spark.repeatablePlan(sql)).isEmpty) check(sql)
    }
  }

  @Test def longCommonPartsAndManyColumnsCompile(): Unit = withSpark() { spark =>
    val net = "CAST(price AS DECIMAL(20, 2)) * (1 - CAST(small / 1000 AS DECIMAL(8, 2)))"
    val columns = (1 to 94).map(n => s"id * $n c$n").mkString(", ")
    spark.session.sql(s"SELECT few, $columns FROM t LIMIT 99").write.parquet(s"$folder/many")
    spark.session
      .sql(s"SELECT few, CAST($net AS DECIMAL(20, 2)) p, 0.05BD * tiny d FROM t")
      .write
      .parquet(s"$folder/lines")
    for (
      sql <- Seq(
        s"SELECT few, sum(p * (1 - d)), sum(p * (1 - d) * (1 + d)) FROM parquet.`$folder/lines` GROUP BY 1",
        s"SELECT few, sum(hash(*)) FROM parquet.`$folder/many` GROUP BY few"
      )
    ) assert(rowsOf(spark, batched(spark, sql)) == rowsOf(spark, spark.repeatablePlan(sql)), sql)
  }

  @Test def manyFunctionsMakeNoMethodTooLongToCompile(): Unit = withSpark() { spark =>
    val plan = batched(spark, s"SELECT few, ${sums(90)} FROM t GROUP BY 1")
    val partial = plan.collectFirst { case exchange: ShuffleExchangeExec => exchange.child }.get
    val (_, _, sizes) = debug.codegenStringSeq(spark.executable(partial)).head
    assertThat(sizes.maxMethodCodeSize).isBetween(1, 8000)
  }

  private def withSpark[T](settings: (String, String)*)(body: LocalSpark => T): T = {
    val strict = settings :+ "spark.sql.codegen.fallback" -> "false"
    Using.resource(new LocalSpark(strict: _*))(spark =>
      body(RandomAggregates.withTable(spark, folder.resolve("t")))
    )
  }
}

private object BatchedAggregateTest {
  private def wantAllMemoryInASubtask(): Unit = {
    val part = Subtask.within(TaskContext.get())
    val schema = new StructType().add("n", DoubleType)
    val order = new ColumnOrder(schema, java.util.List.of(new SortKey(0, true, true)))
    part.run(new StableSorter(part.context, order, new PageBuffer(schema)).acquireMemory(1L << 40))
    part.complete()
  }

  private val Seed: Long = Integer.getInteger("aggregate.seed", 1).longValue
  private val Queries: Int = Integer.getInteger("aggregate.queries", 40)

  /** Each needs more memory than [[LocalSpark.Cramped]] gives. */
  private val Spilling = Seq(
    "SELECT many, name, sum(x), avg(real), stddev(x), first(text), last(pair) FROM t GROUP BY 1, 2",
    // A few groups have half of the rows, before the spill and after it.
    "SELECT if(flag, few, id), sum(x), max_by(name, few), sum(wide) FROM t GROUP BY 1",
    "SELECT DISTINCT wide, odd, blob, text, list FROM t",
    // The groups come out unsorted, while the next operator takes their memory.
    "SELECT n, name, count(*) FROM (SELECT name, time, sum(tiny) n FROM t GROUP BY 1, 2) GROUP BY 1, 2",
    "SELECT *, repeat(name, 9) r FROM (SELECT many, min(name) name, sum(x) x FROM t GROUP BY 1) SORT BY r",
    """SELECT /*+ MERGE(a) */ a.many, avg(b.x) FROM t a JOIN t b ON a.time = b.time
      |GROUP BY 1""".stripMargin,
    // One aggregate is made to spill while it asks for memory, by another that spills for it.
    """SELECT edge, many, bit_and(edge), sum(price * (1 - price)) FILTER (WHERE flag),
      |  count(DISTINCT pair) FROM t GROUP BY edge, many""".stripMargin,
    // Values that are each larger than a batch.
    "SELECT repeat(string(id % 40), 200000), max(repeat(name, 9999)), sum(x) FROM t WHERE id < 99 GROUP BY 1"
  )

  /** The table forgets the groups of each value of the sorted key, unless that is a double. */
  private val OfSortedRows = Seq("many", "few DESC", "name NULLS LAST", "odd").map { order =>
    s"""SELECT never % 700, ${order.split(' ').head}, count(*), sum(x)
       |FROM (SELECT * FROM t SORT BY $order) GROUP BY 1, 2""".stripMargin
  }

  private def sums(count: Int) =
    (1 to count).map(n => s"sum(CASE WHEN never % 97 = $n THEN many * $n END)").mkString(", ")

  /** Spark's own sort does not keep the order of ties, which decides `first` and sums of doubles. */
  private def stockWithStableSorts(spark: LocalSpark, sql: String) = spark
    .stockPlan(sql)
    .transformUp { case sort: SortExec => StableSortExec(sort.sortOrder, sort.child) }

  private def batched(spark: LocalSpark, sql: String) =
    BatchedAggregates(RedundantSteps(spark.repeatablePlan(sql)))

  /** A digest of each row. All NaNs are alike, since the bits of Spark's own vary from run to run. */
  private def rowsOf(spark: LocalSpark, plan: SparkPlan): Seq[Long] = {
    val columns = plan.schema.zipWithIndex.map { case (field, at) =>
      val value = BoundReference(at, field.dataType, nullable = true)
      if (field.dataType == DoubleType) If(IsNaN(value), Literal(Double.NaN), value) else value
    }
    val digests = spark.executable(plan).execute().mapPartitions { rows =>
      val toUnsafe = UnsafeProjection.create(columns)
      rows.map(row => Digest.of(toUnsafe(row).getBytes).low)
    }
    digests.collect().toSeq
  }

  /** The rows that leave the root, and those that enter each exchange. */
  private def sequencesOf(spark: LocalSpark, plan: SparkPlan): Seq[Seq[Long]] =
    (plan +: plan.collect { case exchange: ShuffleExchangeExec => exchange.child })
      .map(rowsOf(spark, _))

  private def outcome(spark: LocalSpark, plan: SparkPlan): Either[String, Seq[Long]] =
    try Right(rowsOf(spark, plan).sorted)
    catch { case error: SparkThrowable => Left(error.getCondition) }
}
