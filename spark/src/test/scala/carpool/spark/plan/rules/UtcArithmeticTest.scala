package carpool.spark.plan.rules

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

  private def calls(dataType: DataType, zone: String): Seq[Expression] = {
    val (time, in) = (BoundReference(0, dataType, nullable = true), Some(zone))
    val levels = if (dataType == TimestampType) Seq("minute", "HOUR", "dd") else Nil
    Seq(Hour(time, in), Minute(time, in), Cast(time, DateType, in)) ++
      levels.map(level => TruncTimestamp(Literal(level), time, in))
  }

  @Test
  def givesSparksValuesAndFailsWhereSparkFails(): Unit =
    (calls(TimestampType, "UTC") ++ calls(TimestampNTZType, "Asia/Kolkata")).foreach { stock =>
      val replaced = UtcArithmetic.replacements(stock)
      assertThat(replaced.isInstanceOf[OfMicros]).isTrue
      val compiled = GenerateMutableProjection.generate(Seq(replaced))
      times.map(InternalRow(_)).foreach { row =>
        val expected = Try(stock.eval(row)).toOption
        val actual = Seq(Try(replaced.eval(row)), Try(compiled(row).get(0, stock.dataType)))
        assertThat(actual.forall(_.toOption == expected)).as(s"$stock of $row").isTrue
      }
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
      val replaced = UtcArithmetic(plan)
      assertThat(replaced == plan).isFalse
      assertThat(spark.rows(replaced) == spark.rows(plan)).isTrue
    }
}
