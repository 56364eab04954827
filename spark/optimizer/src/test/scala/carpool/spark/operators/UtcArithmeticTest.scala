package carpool.spark.operators

import scala.util.{Random, Try, Using}

import carpool.spark.plan.LocalSpark
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.GenerateMutableProjection
import org.apache.spark.sql.catalyst.util.DateTimeConstants.MICROS_PER_DAY
import org.apache.spark.sql.types._
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class UtcArithmeticTest {
  private val random = new Random(1)
  private val times: Seq[Any] =
    Seq[Any](null, Long.MinValue, Long.MaxValue) ++
      (-2 to 2).flatMap(day => (-1 to 1).map(day * MICROS_PER_DAY + _)) ++
      Seq.fill(5000)(random.nextLong() >> random.nextInt(40))

  /** Each has two timestamps, of which the second may be taken as an interval, and a date. */
  private val rows: Seq[InternalRow] = {
    val edges = times.take(18)
    val pairs = edges.flatMap(first => edges.map(first -> _)) ++ times.zip(times.reverse)
    pairs.map { case (first, second) =>
      InternalRow(first, second, Option(first).map(_.## >> random.nextInt(20)).getOrElse[Any](null))
    }
  }

  private def calls(dataType: DataType, zone: String): Seq[Expression] = {
    def field(position: Int, as: DataType) = BoundReference(position, as, nullable = true)
    val (time, other, in) = (field(0, dataType), field(1, dataType), Some(zone))
    val levels = Seq("minute", "HOUR", "dd", "week", "MM", "quarter", "yy")
    val withZone = levels.map(it => TruncTimestamp(Literal(it), time, in)) ++
      Seq("second", "MINUTE", "Hour", "DAY").map(TimestampDiff(_, time, other, in)) ++
      Seq(Cast(time, TimestampNTZType, in), Cast(field(0, TimestampNTZType), TimestampType, in))
    Seq(
      Hour(time, in),
      Minute(time, in),
      Second(time, in),
      Cast(time, DateType, in),
      Cast(field(2, DateType), dataType, in),
      TimestampAddInterval(time, field(1, DayTimeIntervalType()), in),
      SubtractTimestamps(time, other, legacyInterval = false, in)
    ) ++ (if (dataType == TimestampType) withZone else Nil)
  }

  @Test
  def givesSparksValuesAndFailsWhereSparkFails(): Unit =
    (calls(TimestampType, "UTC") ++ calls(TimestampNTZType, "Asia/Kolkata")).foreach { stock =>
      val replaced = UtcArithmetic.replacements(stock)
      assertThat(replaced == stock).isFalse
      assertThat(replaced.dataType).isEqualTo(stock.dataType)
      val compiled = GenerateMutableProjection.generate(Seq(replaced))
      def outcome(value: => Any) = Try(value).toEither.left.map(_.getClass)
      rows.foreach { row =>
        val expected = outcome(stock.eval(row))
        val actual =
          Seq(outcome(replaced.eval(row)), outcome(compiled(row).get(0, stock.dataType)))
        assertThat(actual.forall(_ == expected)).as(s"$stock of $row: $actual").isTrue
      }
    }

  @Test
  def aTryCastStillGivesNullForADateThatNoTimestampHolds(): Unit = {
    val cast = Cast(Literal(Int.MaxValue, DateType), TimestampType, Some("UTC"), EvalMode.TRY)
    assertThat(cast.transformUp(UtcArithmetic.replacements) == cast).isTrue
  }

  @Test
  def leavesOtherZonesAlone(): Unit =
    assertThat(
      calls(TimestampType, "Europe/London").exists(UtcArithmetic.replacements.isDefinedAt)
    ).isFalse

  @Test
  def keepsAPlansRows(): Unit =
    Using.resource(new LocalSpark("spark.sql.codegen.fallback" -> "false")) { spark =>
      val plan = spark.repeatablePlan(
        """WITH t AS (SELECT timestamp_seconds(nullif(id, 7) * 1999 - 99999) ts FROM range(200))
          |SELECT /*+ MERGE(b) */ date(a.ts), hour(b.ts), date_trunc('week', a.ts), max(minute(a.ts))
          |FROM t a LEFT JOIN t b ON date_trunc('hour', a.ts) = date_trunc('day', b.ts)
          |WHERE minute(a.ts) > 9 GROUP BY ALL""".stripMargin
      )
      val replaced = CheaperExpressions(plan)
      assertThat(replaced == plan).isFalse
      assertThat(spark.rows(replaced) == spark.rows(plan)).isTrue
    }
}
