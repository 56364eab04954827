package carpool.spark.adaptive

import java.nio.file.Path

import carpool.spark.plan.{JobSettings, ToHolders}
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertAll, assertTrue}
import org.junit.jupiter.api.function.Executable
import org.junit.jupiter.api.io.TempDir

/** Two rules put a constant in place of a value that nobody will read, whatever its type. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UnusualTypesTest {
  private var jobs: LocalJobs = _

  private val WithReplies = LocalJobs.NoBroadcasts + (JobSettings.RepliesKey -> "0")

  private val Points =
    Seq("F03F", "0040").map(x => s"X'0101000000000000000000${x}0000000000000040'")

  /** Two constants of each type that has an order. */
  private val Ordered = Seq(
    "TIME'01:02:03'" -> "TIME'04:05:06.7'",
    "INTERVAL '1-2' YEAR TO MONTH" -> "INTERVAL '3-4' YEAR TO MONTH",
    "INTERVAL '5' HOUR" -> "INTERVAL '7' HOUR",
    "TIMESTAMP_NTZ'2026-01-01'" -> "TIMESTAMP_NTZ'2026-03-01'",
    "'a' COLLATE UTF8_LCASE" -> "'B' COLLATE UTF8_LCASE",
    "CAST(0.5 AS DECIMAL(38, 38))" -> "CAST(0.25 AS DECIMAL(38, 38))",
    "X'01'" -> "X'0203'",
    "struct(TIME'01:02:03', array(NULL))" -> "struct(TIME'02:02:03', array(NULL))"
  )

  /** Two constants of each other type, and a pattern that makes a value of it printable. */
  private val Unordered = Seq(
    ("make_interval(1, 2)", "make_interval(3, 4)", "%s"),
    ("parse_json('[1]')", "parse_json('2')", "%s"),
    ("map(1, parse_json('1'))", "map(2, parse_json('2'))", "%s")
  ) ++ Seq("st_geomfromwkb", "st_geogfromwkb").flatMap { parse =>
    val (a, b) = (s"$parse(${Points(0)})", s"$parse(${Points(1)})")
    Seq((a, b, "hex(st_asbinary(%s))"), (s"struct($a)", s"struct($b)", "hex(st_asbinary(%s.col1))"))
  }

  @BeforeAll def start(@TempDir folder: Path): Unit = {
    val types = Seq("timeType", "geospatial").map(it => s"spark.sql.$it.enabled" -> "true")
    jobs = new LocalJobs(folder, types: _*)
    jobs.load("t", "SELECT id, id % 7 AS k, id % 5 AS j, id % 3 AS kind FROM range(90)")
  }

  @AfterAll def stop(): Unit = jobs.close()

  @Test def aReplyHasAValueOfAnyTypeForRowsThatAreDroppedLater(): Unit = {
    val all = Ordered.map { case (a, b) => (a, b, "%s") } ++ Unordered
    assertAll(all.map[Executable] { case (a, b, printable) =>
      () =>
        val sql =
          s"""SELECT id, n, string(${printable.format("x")}) FROM (
           |  SELECT *, count(*) OVER (PARTITION BY j ORDER BY id) AS n FROM (
           |    SELECT *, lag(IF(id % 2 = 0, $a, $b), 1, $a) OVER (PARTITION BY k ORDER BY id) AS x
           |    FROM t))
           |WHERE kind = 1""".stripMargin
        assertTrue(
          jobs.checked(sql, WithReplies).last.lineage.exists(ToHolders.of(_).nonEmpty),
          sql
        )
    }: _*)
  }

  @Test def anAggregateWithAFilterTakesAnyTypeThatHasAnOrder(): Unit =
    assertAll(Ordered.map[Executable] { case (a, b) =>
      () =>
        val extremes = Seq("min", "max").map { function =>
          s"string($function(IF(id % 2 = 0, $a, $b)) FILTER (WHERE id < 4 * k))"
        }
        jobs.checked(s"SELECT k, ${extremes.mkString(", ")} FROM t GROUP BY k")
    }: _*)
}
