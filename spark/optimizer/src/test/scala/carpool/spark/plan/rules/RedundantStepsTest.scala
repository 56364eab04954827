package carpool.spark.plan.rules

import scala.util.Using

import carpool.spark.plan.LocalSpark
import org.apache.spark.sql.execution.SparkPlan
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class RedundantStepsTest {
  private val Rows =
    """(SELECT nullif(id % 30011, 5) k, id % 3 j, string(id % 7) s, nullif(id % 11, 0) v,
      |  double(id % 5) - 2 d, CAST(id / 8 AS DECIMAL(20, 2)) m FROM range(90000) DISTRIBUTE BY k)
      |""".stripMargin

  /** Each query, and how many operators it loses. */
  private val Queries = Seq(
    s"""SELECT k, s, count(*), sum(v) FILTER (WHERE j > 0) + 1, sum(m), max(d), min(v)
       |FROM $Rows GROUP BY k, s""".stripMargin -> 1,
    s"SELECT count(v) FROM $Rows GROUP BY k, d" -> 1,
    s"SELECT DISTINCT k, s FROM $Rows" -> 1,
    s"SELECT k, count(DISTINCT v), sum(j) FROM $Rows GROUP BY k" -> 0,
    s"SELECT k, sum(d) FROM $Rows GROUP BY k" -> 0,
    s"SELECT k, count(*) FROM $Rows GROUP BY k SORT BY k" -> 2,
    s"SELECT k, count(*) FROM $Rows GROUP BY k SORT BY k DESC" -> 1,
    s"SELECT k, count(*) FROM $Rows GROUP BY k SORT BY k NULLS LAST" -> 1
  )

  @Test
  def keepsRowsAndOrder(): Unit = check()

  @Test
  def keepsThemWhenSpilling(): Unit = check(LocalSpark.Cramped: _*)

  private def check(settings: (String, String)*): Unit =
    Using.resource(new LocalSpark(settings :+ ("spark.sql.codegen.fallback" -> "false"): _*)) {
      spark =>
        def operators(plan: SparkPlan) = plan.map(identity).size
        Queries.foreach { case (sql, saved) =>
          val plan = spark.repeatablePlan(sql)
          val shorter = RedundantSteps(plan)
          assertEquals(saved, operators(plan) - operators(shorter), sql)
          assertTrue(spark.rows(shorter) == spark.rows(plan), sql)
        }
    }
}
