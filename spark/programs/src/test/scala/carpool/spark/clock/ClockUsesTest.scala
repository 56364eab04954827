package carpool.spark.clock

import carpool.spark.common.Settings
import org.apache.spark.sql.DataFrame
import org.apache.spark.sql.catalyst.expressions.{Alias, ToPrettyString}
import org.apache.spark.sql.catalyst.plans.logical.Project
import org.apache.spark.sql.classic.SparkSession
import org.junit.jupiter.api.Assertions.{assertFalse, assertTrue}
import org.junit.jupiter.api.Test

/** Plans as they come to a program's optimiser. `ScriptResumeTest` has the forms of SQL. */
class ClockUsesTest {
  private val spark = SparkSession.builder().master("local[1]").config(Settings.Local).getOrCreate()

  private def stamped: DataFrame = spark.range(1).selectExpr("id", "now() AS at")

  private def planOf(rows: DataFrame) = rows.queryExecution.withCachedData

  @Test def showingAStampComputesNothingWithIt(): Unit = {
    val rows = planOf(stamped)
    val shown =
      Project(rows.output.map(it => Alias(ToPrettyString(it, Some("UTC")), "text")()), rows)

    assertFalse(new ClockUses(shown).areMoreThanStamps)
  }

  @Test def aStampIsFollowedThroughACache(): Unit = {
    val cached = stamped.cache()
    try {
      assertFalse(new ClockUses(planOf(stamped.selectExpr("id + 1", "at"))).areMoreThanStamps)
      assertTrue(new ClockUses(planOf(stamped.selectExpr("date(at)"))).areMoreThanStamps)
    } finally cached.unpersist()
  }

  @Test def aStampIsFollowedThroughACheckpoint(): Unit = {
    val rows = stamped
    val earlier = new ClockUses(planOf(rows)).stampsInOutput.toSet
    val cut = rows.localCheckpoint(eager = false)

    assertFalse(new ClockUses(planOf(cut.selectExpr("id + 1", "at")), earlier).areMoreThanStamps)
    assertTrue(new ClockUses(planOf(cut.selectExpr("date(at)")), earlier).areMoreThanStamps)
  }
}
