package carpool.spark.adaptive

import java.nio.file.Path

import scala.util.{Random, Try}

import carpool.spark.adaptive.LocalJobs.{Result, SplitAll}
import carpool.spark.plan.JobSettings
import carpool.spark.task.Choice
import carpool.spark.window.RouteToRangesExec
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api._
import org.junit.jupiter.api.io.TempDir

/** Forces splits on small tables, and compares with stock Spark. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SplitWindowsTest {
  import SplitWindowsTest._

  private var jobs: LocalJobs = _

  @BeforeAll def start(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    val columns = Columns.map { case (name, value) =>
      val drawn = value.replace("#", s"pmod(xxhash64(id, '$name'), 1000003)")
      s"if(hash('$name', id) % 7 = 0, NULL, $drawn) AS $name"
    }
    jobs.load("t", s"SELECT id, ${columns.mkString(", ")} FROM range(600)", chunks = 5)
    jobs.load(
      "large",
      """SELECT id, if(hash(id) % 5 IN (-1, 0, 1) AND id % 3 > 0, 0, id % 997) k,
        |  if(id % 10 < 8, 0, id) mostly_zero FROM range(40000)""".stripMargin,
      chunks = 40
    )
  }

  @AfterAll def stop(): Unit = jobs.close()

  private def isSplit(result: Result) = result.choices(Choice.SplitWindows).nonEmpty

  private def rangeShuffles(result: Result) =
    result.last.lineage.count(_.plan.exists(_.isInstanceOf[RouteToRangesExec]))

  @Test def randomWindowsGiveSparksRows(): Unit = {
    val random = new Random(Integer.getInteger("windows.seed", 1).intValue)
    val split = (1 to 45).count { _ =>
      val partitions = Seq(3, 4, 12)(random.nextInt(3))
      isSplit(jobs.checked(randomQuery(random, breaksTies = true), SplitAll, partitions))
    }
    assertThat(split).isGreaterThan(30)
  }

  /** Stock Spark may order peers in any way, but a split must not change Carpool's order. */
  @Test def peersKeepTheirOrderOfArrival(): Unit = {
    val random = new Random(Integer.getInteger("windows.seed", 2).intValue)
    val split = (1 to 20).count { _ =>
      val sql = randomQuery(random, breaksTies = false)
      val result = jobs.run(sql, SplitAll, 4)
      assert(result.sorted == jobs.run(sql, SplitNone, 4).sorted, sql)
      isSplit(result)
    }
    assertThat(split).isGreaterThan(12)
  }

  @Test def aKeysRowsStayInTheWindowsOrder(): Unit = for (
    keys <- Seq("PARTITION BY k", "");
    call <- Seq(
      "row_number() OVER (%s)",
      "lag(id) OVER (%s)",
      "max(id) OVER (%s ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)"
    )
  ) {
    val sql = s"SELECT k, id, ${call.format(s"$keys ORDER BY id DESC")} AS n FROM large"
    val result = jobs.checked(sql)
    val ids = result.parts.flatten.map(_.split('|')).collect { case Array("0", id, _) => id.toInt }
    assert(isSplit(result) && ids == ids.sorted.reverse, sql)
    val lists =
      s"SELECT k, hash(collect_list(id)), first(n), last(id) FROM ($sql) WHERE k < 50 GROUP BY k"
    assert(isSplit(jobs.checked(lists)), lists)
  }

  @Test def worksWithoutGeneratedCode(): Unit = {
    val w = "PARTITION BY k ORDER BY l"
    val sql = s"""SELECT id, count(*) OVER ($w RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING),
                 |  rank() OVER ($w), sum(l) OVER ($w) FROM t""".stripMargin
    assert(isSplit(jobs.checked(sql, SplitAll + ("spark.sql.codegen.wholeStage" -> "false"), 4)))
  }

  @Test def aHotKeyIsSpreadEvenlyAlsoIfMostOfItsValuesTie(): Unit =
    for (keys <- Seq("PARTITION BY k", ""); order <- Seq("id", "mostly_zero")) {
      val sql = s"SELECT k, $order, row_number() OVER ($keys ORDER BY $order) FROM large"
      val result = jobs.checked(sql)
      assertThat(result.parts.size).isEqualTo(8)
      assert(result.unevenness < 1.4, s"${result.unevenness}: $sql")
    }

  @Test def operatorsOnTheSameKeyStillGetAllItsRows(): Unit = {
    val numbered = "SELECT *, row_number() OVER (PARTITION BY k ORDER BY l, id) n FROM t"
    Seq(
      s"SELECT k, max(n), count(DISTINCT l) FROM ($numbered) GROUP BY k",
      s"SELECT id, lag(n) OVER (PARTITION BY k ORDER BY s, id) FROM ($numbered)",
      s"SELECT id, avg(n) OVER (PARTITION BY k) FROM ($numbered)",
      s"SELECT a.id, b.id FROM ($numbered) a JOIN ($numbered) b ON a.k = b.k AND a.n = b.n + 1",
      s"SELECT a.id, b.c FROM ($numbered) a JOIN (SELECT k, count(*) c FROM t GROUP BY k) b USING (k) WHERE n > 2"
    ).foreach(sql => assert(isSplit(jobs.checked(sql)), sql))
  }

  @Test def aLaterWindowOverWholePartitionsUsesTheSameRanges(): Unit = {
    val numbered = "SELECT *, row_number() OVER (PARTITION BY k ORDER BY l, id) n FROM t"
    Seq(
      s"SELECT id, n, count(*) OVER (PARTITION BY k) FROM ($numbered)",
      s"SELECT id, sum(n) OVER (PARTITION BY k) FROM ($numbered)",
      s"SELECT id, count(*) OVER (PARTITION BY k) FROM ($numbered) WHERE n % 3 = 0",
      s"""SELECT id, total, max(l) OVER (PARTITION BY k) FROM (
         |  SELECT *, count(*) OVER (PARTITION BY k) total FROM ($numbered) WHERE n > 30) WHERE total > 1
         |""".stripMargin,
      s"""SELECT id, total, count(l) OVER (PARTITION BY k) FROM (SELECT *, total + 1 more FROM (
         |  SELECT *, count(*) OVER (PARTITION BY k) total FROM ($numbered) WHERE n > 30))""".stripMargin
    ).foreach(sql => assertThat(rangeShuffles(jobs.checked(sql))).as(sql).isOne)
  }

  @Test def aThirdWindowDoesNotCountRowsThatWereDroppedBeforeTheSecond(): Unit = {
    val sql = """SELECT id, total, count(l) OVER (PARTITION BY g, k) FROM (
                |  SELECT *, count(*) OVER (PARTITION BY k, g) total FROM (
                |    SELECT *, row_number() OVER (PARTITION BY k, g ORDER BY id) n FROM t)
                |  WHERE n > 30)""".stripMargin
    assertThat(rangeShuffles(jobs.checked(sql))).isOne
  }

  /** Spark drops a sort that finds its rows in order already. */
  @Test def anOrderByAboveTheWindowIsKept(): Unit =
    for (keys <- Seq("", "PARTITION BY k"); limit <- Seq("", "LIMIT 50")) {
      val order = if (keys.isEmpty) "l, id" else "k, l, id"
      val sql = s"SELECT k, l, id, sum(l) OVER ($keys ORDER BY l, id) FROM t ORDER BY $order $limit"
      assert(jobs.run(sql).parts.flatten == jobs.run(sql, SplitNone).parts.flatten, sql)
    }

  @Test def whatCannotBeSplitExactlyStaysWholeAndSaysWhy(): Unit = Seq(
    "sum(d) OVER (PARTITION BY k ORDER BY id)" -> "sum() of doubles",
    "lag(s) IGNORE NULLS OVER (PARTITION BY k ORDER BY id)" -> "IGNORE NULLS",
    "size(collect_set(l) OVER (PARTITION BY k))" -> "collect_set()",
    "count(*) OVER (PARTITION BY c ORDER BY id)" -> "collated",
    "rank() OVER (PARTITION BY k ORDER BY k)" -> "peers",
    "count(*) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING)" -> "unbounded"
  ).foreach { case (call, reason) =>
    val result = jobs.checked(s"SELECT id, $call FROM t")
    assert(!isSplit(result), call)
    assertThat(result.choices(Choice.Unsplit).map(_.place).mkString).contains(reason)
  }

  @Test def aWindowThatRepliesToItsRowsHoldersIsSplitToo(): Unit = {
    val w = "PARTITION BY k ORDER BY l, id"
    val sql = s"SELECT id, s, a, lag(i) OVER ($w), row_number() OVER ($w) FROM t"
    val result = jobs.checked(sql, SplitAll + (JobSettings.RepliesKey -> "0"))
    assert(isSplit(result) && result.last.plan.exists(_.nodeName == "Attach"))
  }

  @Test def aRunningSumThatOverflowsStillFails(): Unit = {
    val sql = s"SELECT sum(id - id + ${Long.MaxValue / 500}) OVER (ORDER BY id) FROM t"
    assertThat(Try(jobs.run(sql)).failed.get).hasStackTraceContaining("ARITHMETIC_OVERFLOW")
    val wrapping = SplitAll + ("spark.sql.ansi.enabled" -> "false")
    assert(jobs.run(sql, wrapping).sorted == jobs.run(sql, wrapping ++ SplitNone).sorted)
  }

  /** The running sum swings between the least and the greatest BIGINT, over 50 rows each way. */
  @Test def aSumDoesNotFailBecauseOneRangesOwnSumOverflows(): Unit = {
    val step = Long.MaxValue / 25
    jobs.load(
      "swings",
      s"SELECT id, if((id + 25) % 100 < 50, -$step, $step) x FROM range(600) ORDER BY x, id"
    )
    val frames = Seq("", "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING")
    for (frame <- frames; other <- Seq("count(*)", "min(string(x))"); partitions <- 3 to 4) {
      val over = s"OVER (ORDER BY id $frame)"
      val sql = s"SELECT id, sum(x) $over, $other $over FROM swings"
      assert(isSplit(jobs.checked(sql, SplitAll, partitions)), sql)
    }
  }

  /** As above, between the least and the greatest number of 38 digits. */
  @Test def aSumOfDecimalsDoesNotFailBecauseOneRangesOwnSumOverflows(): Unit = {
    val step = s"3${"9" * 33}.999BD"
    val value = s"if(id % 100 IN (3, 53), NULL, if((id + 25) % 100 < 50, -$step, $step))"
    jobs.load("wide_swings", s"SELECT id, $value x FROM range(600) ORDER BY x, id")
    val frames = Seq("CURRENT ROW", "1 PRECEDING", "UNBOUNDED FOLLOWING")
    for (end <- frames; partitions <- 3 to 4; isGenerated <- Seq("true", "false")) {
      val over = s"OVER (ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND $end)"
      val sql = s"SELECT id, sum(x) $over FROM wide_swings"
      val settings = SplitAll + ("spark.sql.codegen.wholeStage" -> isGenerated)
      assert(isSplit(jobs.checked(sql, settings, partitions)), sql)
    }
  }

  /** The running sum overflows half way, in no range by itself, and is back at zero in the last row. */
  @Test def aSumThatOverflowsFailsAlsoInRowsThatAreDropped(): Unit =
    Seq(
      s"5${"0" * 32}.000BD" -> "NUMERIC_VALUE_OUT_OF_RANGE",
      s"${Long.MaxValue / 200}" -> "ARITHMETIC_OVERFLOW"
    ).foreach { case (step, error) =>
      val sums = s"SELECT id, sum(if(id < 300, $step, -$step)) OVER (ORDER BY id) s FROM t"
      for (sql <- Seq(sums, s"SELECT s FROM ($sums) WHERE id = 599")) {
        assertThat(Try(jobs.onStockSpark(sql)).failed.get).hasStackTraceContaining(error)
        assertThat(Try(jobs.run(sql)).failed.get).hasStackTraceContaining(error)
      }
    }

  @Test def aWindowAfterDistributeBySaysWhyItStaysWhole(): Unit = {
    def reasons(key: String) = jobs
      .checked(s"""SELECT id, rank() OVER (PARTITION BY $key ORDER BY l + 1)
                  |FROM (SELECT *, id % 50 even FROM t DISTRIBUTE BY $key)""".stripMargin)
      .choices(Choice.Unsplit)
    assertThat(reasons("k").map(_.place).mkString).contains("the window by k", "DISTRIBUTE BY")
    assert(reasons("even").isEmpty)
  }

  @Test def aWindowWhoseOrderIsReliedOnSaysSo(): Unit = {
    val result = jobs.checked("SELECT id, sum(l) OVER (ORDER BY id) FROM t ORDER BY id")
    assertThat(result.choices(Choice.Unsplit).map(_.place).mkString)
      .contains("later step relies on")
  }

  @Test def evenKeysAndSmallTablesAreLeftAlone(): Unit = {
    assert(!isSplit(jobs.checked("SELECT rank() OVER (PARTITION BY id % 50 ORDER BY id) FROM t")))
    assert(jobs.checked("SELECT rank() OVER (ORDER BY id) FROM large", Map.empty).probes.isEmpty)
  }
}

private object SplitWindowsTest {
  private val SplitNone = SplitAll + (JobSettings.MinRowsToSplitKey -> s"${Long.MaxValue}")

  private val Columns = Seq(
    "k" -> "CAST(if(# % 10 < 6, 1, # % 23) AS INT)",
    "g" -> "if(# % 10 < 7, 'hot', string(# % 9))",
    "f" -> "double(elt(CAST(1 + # % 5 AS INT), '0', '-0.0', 'NaN', '0', '3'))",
    "i" -> "CAST(# % 9 - 4 AS INT)",
    "l" -> "# % 60",
    "s" -> "repeat(chr(97 + # % 5), CAST(# % 13 AS INT))",
    "c" -> "elt(CAST(1 + # % 4 AS INT), 'a', 'A', 'b', 'B') COLLATE UTF8_LCASE",
    "d" -> "(# % 50) / 7d",
    "m" -> "CAST(# % 70 / 4 AS DECIMAL(6, 2))",
    "h" -> "CAST(# % 50 * 1e20 + 0.125 AS DECIMAL(32, 9))",
    "day" -> "date_add(DATE '2024-02-25', CAST(# % 40 AS INT))",
    "at" -> "timestamp_seconds(# % 200 * 30)",
    "a" -> "array(string(# % 3), 'x')"
  )

  private def randomQuery(random: Random, breaksTies: Boolean): String = {
    def oneOf(choices: String*) = choices(random.nextInt(choices.size))
    def column = oneOf("id", "i", "l", "s", "d", "m", "h", "day", "a")
    def direction = oneOf("", "DESC", "NULLS LAST", "DESC NULLS FIRST")

    val keys = oneOf("k", "k", "g", "f", "k, g", "1", "")
    val key = oneOf("i", "l", "d", "m", "day", "at", "id")
    val hasOffsets = random.nextInt(3) == 0
    val order =
      if (hasOffsets) s"${if (breaksTies && random.nextBoolean()) "id" else key} $direction"
      else s"${oneOf(key, "s", "c", "a", "h")} $direction${oneOf("", ", id", ", i")}"
    // Only functions that give peers the same value are compared with Spark where there are ties.
    val seesOrder = !breaksTies || order.startsWith("id") || order.endsWith(", id")
    val window = s"${if (keys.isEmpty) "" else s"PARTITION BY $keys"} ORDER BY $order"

    def bounded(kind: String, offsets: Seq[Int]) = {
      val ends = Seq.fill(2)(offsets(random.nextInt(offsets.size))).sorted.map { offset =>
        val isTime = kind == "RANGE" && order.startsWith("at")
        val distance = if (isTime) s"INTERVAL ${offset.abs} MINUTES" else offset.abs
        if (offset == 0) "CURRENT ROW"
        else s"$distance ${if (offset < 0) "PRECEDING" else "FOLLOWING"}"
      }
      s"$kind BETWEEN ${ends(0)} AND ${ends(1)}"
    }
    def frame = {
      val byValue = Seq(
        "",
        "RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
        bounded("RANGE", if (hasOffsets) Seq(-7, -3, -1, 0, 1, 4) else Seq(0)),
        if (hasOffsets) bounded("RANGE", Seq(-2, -1, 0, 1)) else ""
      )
      val byRows = Seq(
        "ROWS UNBOUNDED PRECEDING",
        "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
        bounded("ROWS", Seq(-70, -3, -1, 0, 1, 4, 55))
      )
      oneOf((if (seesOrder) byValue ++ byRows else byValue): _*)
    }
    def aggregate = {
      val any = Seq(
        s"sum(${oneOf("i", "l", "m", "h")})",
        s"${oneOf("min", "max", "count")}($column)",
        "count(*)"
      )
      val ordered = Seq(s"${oneOf("first", "last")}($column) ${oneOf("", "IGNORE NULLS")}")
      s"${oneOf((if (seesOrder) any ++ ordered else any): _*)} OVER ($window $frame)"
    }
    def rank = {
      val any = Seq("rank()", "dense_rank()", "percent_rank()", "cume_dist()")
      val ordered = Seq("row_number()", "row_number()", "ntile(7)", "ntile(400)")
      s"${oneOf((if (seesOrder) any ++ ordered else any): _*)} OVER ($window)"
    }
    def shift = {
      val arguments = oneOf(s"$column, ${oneOf("0", "1", "2", "-1", "60")}", "l + 1, 1, id")
      val sliding = s"${oneOf("sum(d)", "collect_list(l)")} OVER ($window ROWS 3 PRECEDING)"
      if (!seesOrder) rank
      else oneOf(s"${oneOf("lag", "lead")}($arguments) OVER ($window)", sliding)
    }
    val calls = Seq.fill(1 + random.nextInt(4))(oneOf(shift, rank, aggregate, aggregate))
    s"SELECT id, ${calls.mkString(", ")} FROM t"
  }
}
