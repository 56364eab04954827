package carpool.spark.operators

import scala.util.{Try, Using}

import carpool.spark.common.Failures
import carpool.spark.plan.LocalSpark
import carpool.spark.window.CompiledWindows
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

/** Counts start 10,000 rows below the largest INT, so a key of more rows than that is too large. */
class GroupSizeLimitsTest {
  private val Room = 10000
  private val FirstIndex = Int.MaxValue.toLong - Room
  private val TooLarge = "over 2.1 billion rows"

  /** The number of rows, or the error. */
  private def outcome(spark: LocalSpark, sql: String): String = {
    val plan = GroupSizeLimits(CompiledWindows(spark.repeatablePlan(sql), FirstIndex), FirstIndex)
    Try(spark.rows(plan)).fold(Failures.explain, rows => s"${rows.size} rows")
  }

  private def table(keys: Int, rowsPerKey: Int) =
    s"(SELECT id, id % $keys AS k FROM range(${keys * rowsPerKey}))"

  private def window(call: String, rowsPerKey: Int) =
    s"SELECT $call OVER (PARTITION BY k ORDER BY id) AS n FROM ${table(5, rowsPerKey)}"

  @Test
  def rankingFunctionsFailAtTheFirstRowBeyondAnInt(): Unit =
    for (ansi <- Seq("true", "false"))
      Using.resource(new LocalSpark("spark.sql.ansi.enabled" -> ansi)) { spark =>
        for (
          name <- Seq("row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile")
        ) {
          val call = if (name == "ntile") "ntile(4)" else s"$name()"
          assertThat(outcome(spark, window(call, Room))).isEqualTo("50000 rows")
          assertThat(outcome(spark, window(call, Room + 1)))
            .contains(TooLarge, s"$name()", "count(*)")
        }
      }

  @Test
  def theTopRowsOfALargerPartitionAreFound(): Unit = Using.resource(new LocalSpark) { spark =>
    val sql = s"SELECT * FROM (${window("row_number()", 3 * Room)}) WHERE n <= 3"
    assertThat(outcome(spark, sql)).isEqualTo("15 rows")
  }

  @Test
  def sparksOwnWindowOperatorFailsBeforeItsCountOverflows(): Unit =
    for ((call, generatesCode) <- Seq("nth_value(id, 2)" -> "true", "lag(id)" -> "false"))
      Using.resource(new LocalSpark("spark.sql.codegen.wholeStage" -> generatesCode)) { spark =>
        assertThat(outcome(spark, window(call, Room - 2048))).isEqualTo("39760 rows")
        assertThat(outcome(spark, window(call, Room + 1))).contains(TooLarge, "PARTITION BY")
      }

  @Test
  def aJoinLimitsOnlyTheRowsThatItBuffers(): Unit =
    Using.resource(new LocalSpark("spark.sql.autoBroadcastJoinThreshold" -> "-1")) { spark =>
      val (large, small) = (table(2, Room + 1), table(2, 1))
      def join(left: String, kind: String, right: String, more: String = "") =
        outcome(spark, s"SELECT * FROM $left a $kind JOIN $right b ON a.k = b.k $more")

      for (kind <- Seq("INNER", "LEFT")) {
        assertThat(join(large, kind, small)).isEqualTo("20002 rows")
        assertThat(join(small, kind, large)).contains(TooLarge, "right side")
      }
      assertThat(join(small, "RIGHT", large)).isEqualTo("20002 rows")
      assertThat(join(large, "RIGHT", small)).contains(TooLarge, "left side")
      assertThat(join(small, "SEMI", large)).isEqualTo("2 rows")
      assertThat(join(small, "SEMI", large, "AND a.id < b.id")).contains(TooLarge)
      val nullKeys = s"(SELECT if(id < 2, id, NULL) AS k FROM range(${3 * Room}))"
      spark.session.conf.set("spark.sql.constraintPropagation.enabled", "false")
      assertThat(join(small, "LEFT", nullKeys)).isEqualTo("2 rows")
      assertThat(outcome(spark, s"SELECT * FROM $small CROSS JOIN $large")).contains(TooLarge)
    }

  @Test
  def aSessionWindowFailsBeforeItsCountOverflows(): Unit = Using.resource(new LocalSpark) { spark =>
    def sessions(rowsPerKey: Int) = outcome(
      spark,
      s"""SELECT count(DISTINCT id) FROM ${table(5, rowsPerKey)}
         |GROUP BY k, session_window(timestamp_seconds(id), '1 minute')""".stripMargin
    )
    assertThat(sessions(Room / 2)).isEqualTo("5 rows")
    assertThat(sessions(Room + 1)).contains(TooLarge, "session window")
  }
}
