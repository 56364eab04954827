package carpool.spark.window

import scala.util.{Random, Try, Using}

import carpool.spark.operators.SortInputs
import carpool.spark.plan.{LocalSpark, SpillCounter}
import org.apache.spark.SparkThrowable
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.storage.StorageLevel
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

/** Compares with `WindowExec` over the same sorted rows: every byte of every row, in order. */
class CompiledWindowTest {
  import CompiledWindowTest._

  @Test
  def randomWindowsGiveSparksRows(): Unit = withTable(rows = 400) { spark =>
    val random = new Random(1)
    val compiled = Seq.fill(150)(randomQuery(random)).count(compare(spark, _))
    assertThat(compiled).isGreaterThan(100)
  }

  /** An int index turns negative at 2^31, and is zero again at 2^32. */
  @Test
  def rowIndexesBeyondAnIntGiveTheSameRows(): Unit = {
    withTable(rows = 20000)(compareBeyondAnInt(_, width = 8))
    // The wider rows make the partitions spill to disk.
    withTable(rows = 20000, LocalSpark.Cramped: _*)(compareBeyondAnInt(_, width = 1200))
  }

  private def compareBeyondAnInt(spark: LocalSpark, width: Int): Unit = {
    val w = "PARTITION BY b ORDER BY id"
    for (firstIndex <- Seq((1L << 31) - 100, (1L << 32) - 100)) {
      val sql =
        s"""SELECT id, hash(lag(wide, 2) OVER ($w)), lead(s, 3) OVER ($w), count(*) OVER ($w),
           |  count(*) OVER ($w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING),
           |  sum(l) OVER ($w ROWS UNBOUNDED PRECEDING),
           |  min(s) OVER ($w ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING),
           |  sum(l) OVER ($w RANGE BETWEEN 9 FOLLOWING AND 11 FOLLOWING)
           |FROM (SELECT id, b, s, l, rpad(id, $width, 'x') wide FROM t)""".stripMargin
      val (compiled, spilled) = SpillCounter.watch(compare(spark, sql, firstIndex))
      assertThat(compiled).isTrue
      assertThat(spilled).isEqualTo(width > 8)
    }
  }

  @Test
  def withoutGeneratedCodeSparksOperatorsRun(): Unit =
    withTable(rows = 100, "spark.sql.codegen.wholeStage" -> "false") { spark =>
      val random = new Random(2)
      assertThat(Seq.fill(15)(randomQuery(random)).count(compare(spark, _))).isPositive
      assertThat(compare(spark, TopRows)).isTrue
    }

  @Test
  def rangesOfTimeAndOfFractionsGiveSparksRows(): Unit =
    withTable(rows = 400, "spark.sql.session.timeZone" -> "Europe/Paris") { spark =>
      // Spark's operator reads the zone in its task, to which only an action passes the settings.
      spark.session.sparkContext.setLocalProperty("spark.sql.session.timeZone", "Europe/Paris")
      // The clocks change within these hours.
      val time = "timestamp_seconds(1711800000 + id * 7 % 400 * 900 + i)"
      for {
        (key, offset) <- Seq(
          time -> "INTERVAL 1 DAY",
          time -> "INTERVAL 90 MINUTES",
          s"CAST($time AS TIMESTAMP_NTZ)" -> "INTERVAL 1 MONTH",
          "day" -> "INTERVAL 3 DAYS",
          "day" -> "INTERVAL 1 MONTH",
          "d" -> "0.1",
          "m" -> "0.25",
          "h" -> "100000000000000000000",
          "tinyint(i)" -> "2"
        )
        direction <- Seq("", "DESC")
      } {
        val window = s"PARTITION BY b ORDER BY $key $direction RANGE BETWEEN $offset PRECEDING"
        val sql = s"SELECT id, sum(l) OVER ($window AND $offset FOLLOWING) FROM t"
        assertThat(compare(spark, sql)).as(sql).isTrue
      }
    }

  @Test
  def saysWhyAWindowIsLeftToSpark(): Unit = withTable(rows = 1) { spark =>
    def reasons(call: String) =
      CompiledWindows.fallbacksIn(spark.repeatablePlan(s"SELECT $call FROM t")).mkString
    assertThat(reasons("sum(l) OVER (PARTITION BY k)")).isEmpty()
    assertThat(reasons("sum(l) OVER (PARTITION BY c)")).contains("by c", "UTF8_LCASE")
    assertThat(reasons("collect_list(l) OVER ()")).contains("no PARTITION BY", "collect_list()")
  }

  @Test
  def worksAmongOtherOperators(): Unit = withTable(rows = 400) { spark =>
    val lagged = "SELECT *, lag(s) OVER (PARTITION BY k ORDER BY i, id) p FROM t"
    Seq(
      TopRows,
      "SELECT count(*) OVER () FROM t",
      "SELECT lag(i) OVER (ORDER BY id) FROM t WHERE hash(id) = 1",
      s"$lagged LIMIT 7",
      s"SELECT p, count(*), max(s) FROM ($lagged) WHERE p < s GROUP BY p",
      s"SELECT id, max(p) OVER (PARTITION BY k ORDER BY i, id) FROM ($lagged)",
      s"SELECT /*+ BROADCAST(b) */ a.p, b.id FROM ($lagged) a JOIN t b ON a.p = b.s",
      s"SELECT /*+ MERGE(b) */ a.p, b.id FROM ($lagged) a LEFT JOIN t b ON a.k = b.k",
      s"SELECT p, explode(a) FROM ($lagged)"
    ).foreach(sql => assertThat(compare(spark, sql)).as(sql).isTrue)
  }

  @Test
  def failsWhereSparkFailsAndNowhereElse(): Unit = withTable(rows = 50) { spark =>
    def outcome(column: String) = {
      val sql = s"SELECT id FROM (SELECT id, $column w FROM t) WHERE id = 0 OR (id = 1 AND w > 0)"
      assertThat(compare(spark, sql)).as(sql).isTrue
      run(spark, CompiledWindows(spark.repeatablePlan(sql))).left.getOrElse("rows")
    }
    val lastIsHuge = s"sum(if(id = 49, ${Long.MaxValue}, 1)) OVER (ORDER BY id ROWS BETWEEN"
    val overflow = "ARITHMETIC_OVERFLOW"
    assertThat(outcome(s"$lastIsHuge UNBOUNDED PRECEDING AND CURRENT ROW)")).isEqualTo(overflow)
    assertThat(outcome(s"$lastIsHuge UNBOUNDED PRECEDING AND 1 PRECEDING)")).isEqualTo("rows")
    assertThat(outcome(s"$lastIsHuge 1 PRECEDING AND CURRENT ROW)")).isEqualTo(overflow)
    // The last row's bound overflows, but Spark computes it only if a row is left to compare.
    val toTheBrim = s"count(*) OVER (ORDER BY id + ${Long.MaxValue - 49} RANGE BETWEEN"
    assertThat(outcome(s"$toTheBrim CURRENT ROW AND 1 FOLLOWING)")).isEqualTo("rows")
    assertThat(outcome(s"$toTheBrim 1 FOLLOWING AND 1 FOLLOWING)")).isEqualTo(overflow)
  }

  @Test
  def partitionsAndPeersLargerThanMemorySpill(): Unit =
    withTable(rows = 60000, LocalSpark.Cramped: _*) { spark =>
      val padding = 8 * PartitionRows.UNCOUNTED_BYTES / 60000
      // Two huge partitions, each with a small one after it.
      val w = "PARTITION BY part ORDER BY b"
      val sql =
        s"""SELECT id, hash(wide), hash(lag(wide, 2) OVER ($w)), lead(s, 3) OVER ($w),
           |  max(s) OVER ($w), rank() OVER ($w),
           |  min(s) OVER ($w ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING),
           |  sum(l) OVER ($w ROWS BETWEEN 9 FOLLOWING AND 11 FOLLOWING)
           |FROM (SELECT /*+ COALESCE(1) */ id, b, s, l, rpad(id, $padding, 'x') wide,
           |  id DIV 30000 * 2 + int(id % 30000 > 29990) part FROM t)""".stripMargin
      val (compiled, spilled) = SpillCounter.watch(compare(spark, sql))
      assertThat(compiled && spilled).isTrue
    }

  /** The first window is being read while the second fills, so it must not keep the memory. */
  @Test
  def twoWindowsOverOneLargePartitionDoNotRunOutOfMemory(): Unit =
    withTable(rows = 1, LocalSpark.Cramped: _*) { spark =>
      for (rows <- 21000 to 27000 by 1000) {
        val plan =
          CompiledWindows(spark.repeatablePlan(s"""SELECT max(n + total + length(wide)) FROM (
             |  SELECT wide, row_number() OVER (PARTITION BY k ORDER BY id) n,
             |    count(*) OVER (PARTITION BY k) total
             |  FROM (SELECT id, id DIV $rows k, rpad(id, 400, 'x') wide FROM range(0, $rows, 1, 1)))
             |""".stripMargin))
        assertThat(spark.rows(plan).head.getLong(0)).isEqualTo(2L * rows + 400)
      }
    }
}

private object CompiledWindowTest {
  private val TopRows =
    """SELECT * FROM (SELECT *, row_number() OVER w n, rank() OVER w FROM t
      |WINDOW w AS (PARTITION BY k ORDER BY s DESC)) WHERE n <= 3""".stripMargin

  private val Columns = Seq(
    "k" -> "CAST(# % 40 AS INT)",
    "i" -> "CAST(# % 9 - 4 AS INT)",
    "l" -> "# % 30",
    "b" -> "# % 2 = 0",
    "s" -> "repeat(chr(97 + # % 5), CAST(# % 13 AS INT))",
    "c" -> "elt(CAST(1 + # % 4 AS INT), 'a', 'A', 'b', 'B') COLLATE UTF8_LCASE",
    "d" -> "double(elt(CAST(1 + # % 7 AS INT), '0', '-0.0', 'NaN', '0.1', '1e17', '-1e17', '3'))",
    "m" -> "CAST(# % 7 / 4 AS DECIMAL(6, 2))",
    "h" -> "CAST(# % 5 * 1e20 AS DECIMAL(28, 3))",
    "day" -> "date_add(DATE '2024-02-25', CAST(# % 12 AS INT))",
    "a" -> "array(string(# % 3), 'x')",
    "r" -> "named_struct('x', # % 3, 'y', string(# % 2))"
  )

  private def withTable(rows: Int, settings: (String, String)*)(test: LocalSpark => Unit): Unit =
    Using.resource(new LocalSpark(settings :+ ("spark.sql.codegen.fallback" -> "false"): _*)) {
      spark =>
        val columns = Columns.map { case (name, value) =>
          val drawn = value.replace("#", s"pmod(xxhash64(id, '$name'), 1000003)")
          s"if(hash('$name', id) % 7 = 0, NULL, $drawn) AS $name"
        }
        val table = spark.session.range(rows).selectExpr("id" +: columns: _*)
        table.localCheckpoint(eager = true, StorageLevel.DISK_ONLY).createTempView("t")
        test(spark)
    }

  /** Asserts that the outcome is Spark's, and says whether an operator was replaced. */
  private def compare(spark: LocalSpark, sql: String, firstIndex: Long = 0): Boolean = {
    val stock = spark.repeatablePlan(sql)
    val compiled = SortInputs(CompiledWindows(spark.repeatablePlan(sql), firstIndex))
    assertThat(run(spark, compiled) == run(spark, stock)).as(sql).isTrue
    compiled.exists(_.isInstanceOf[CompiledWindowExec])
  }

  /** The rows' bytes, or the name of the error that the query itself raised. */
  private def run(spark: LocalSpark, plan: SparkPlan): Either[String, Seq[Seq[Byte]]] =
    Try(spark.rows(plan)).fold(
      {
        case error: ArithmeticException with SparkThrowable => Left(error.getCondition)
        case other => throw other
      },
      rows => {
        val toUnsafe = UnsafeProjection.create(plan.schema)
        Right(rows.map(toUnsafe(_).copy().getBytes.toSeq))
      }
    )

  private def randomQuery(random: Random): String = {
    def oneOf(choices: String*) = choices(random.nextInt(choices.size))
    def column = oneOf("id" +: Columns.map(_._1): _*)
    def number = oneOf("i", "l", "d", "m", "h")
    def rarely(text: String) = if (random.nextInt(25) == 0) text else ""
    def direction = oneOf("", "DESC", "NULLS LAST", "DESC NULLS FIRST")

    val keys = oneOf("k", "k", "id", "s", "b, m", "day, h", "k % 3, s", "1", column)
    val isNumbered = random.nextBoolean()
    val order =
      if (isNumbered) s"${oneOf("i", "l", "day", "id")} $direction"
      else Seq.fill(1 + random.nextInt(2))(s"$column $direction").mkString(", ")
    val window = s"PARTITION BY $keys ORDER BY $order"

    def frame = {
      val kind = oneOf("ROWS", "RANGE")
      val offsets = if (kind == "ROWS" || isNumbered) Seq(-3, -1, 0, 0, 1, 4) else Seq(0)
      val ends = Seq.fill(2)(offsets(random.nextInt(offsets.size))).sorted.map { offset =>
        if (offset == 0) "CURRENT ROW"
        else s"${offset.abs} ${if (offset < 0) "PRECEDING" else "FOLLOWING"}"
      }
      oneOf(
        s"$kind BETWEEN ${ends(0)} AND ${ends(1)}",
        s"$kind BETWEEN UNBOUNDED PRECEDING AND ${ends(1)}",
        oneOf("", s"$kind BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING")
      )
    }
    def shift = {
      val (input, offset) = (column, oneOf("0", "1", "1", "2", "-1", "30"))
      val arguments = oneOf(s"$input, $offset", s"s, $offset, 'none'", s"l + 1, $offset, id", "7")
      s"${oneOf("lag", "lead")}($arguments) ${rarely("IGNORE NULLS")} OVER ($window)"
    }
    def rank = {
      val name = oneOf("row_number", "rank", "dense_rank", "percent_rank", "cume_dist")
      s"${oneOf(s"$name()", s"$name()", "ntile(3)")} OVER ($window)"
    }
    def aggregate = {
      val call = oneOf(
        s"${oneOf("sum", "sum", "avg", "try_sum", "stddev")}($number)",
        s"${oneOf("min", "max", "count", "first", "last")}($column)",
        oneOf("count(*)", s"last($column) IGNORE NULLS", s"max_by($column, i)", "bool_or(b)")
      )
      val unsupported = rarely(oneOf("collect_list(i)", "nth_value(s, 2)"))
      s"${if (unsupported.isEmpty) call else unsupported} OVER ($window $frame)"
    }
    val calls = Seq.fill(1 + random.nextInt(5))(oneOf(shift, rank, aggregate, aggregate))
    s"SELECT id, $column, ${calls.mkString(", ")} FROM t"
  }
}
