package carpool.spark.program.client

import carpool.spark.plan.LocalSpark
import carpool.spark.plan.jobs.JobPlan
import org.apache.spark.sql.execution.{CollectMetricsExec, RangeExec}
import org.apache.spark.sql.functions.{broadcast, col, count, udf}
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.assertEquals

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BroadcastSideTest {
  private val spark = new LocalSpark

  @AfterAll def stop(): Unit = spark.close()

  /** A stage that holds an accumulator has no fingerprint by which its copies could be told. */
  @Test def aJoinWithoutEqualKeysComputesTheBroadcastSideThatItKeepsOnce(): Unit = {
    val calls = spark.session.sparkContext.longAccumulator
    val counted = udf { (id: Long) => calls.add(1); id }
    val parcels = spark.session.range(200).toDF("score")
    val sides = Map(
      "function" -> parcels.select(counted.asNondeterministic()(col("score")).as("score")),
      "observe" -> parcels.observe("seen", count("*"))
    )
    for ((name, side) <- sides; kind <- Seq("full", "left", "semi", "anti")) {
      val joined = broadcast(side).join(spark.session.range(3), col("score") > col("id"), kind)
      val stages = spark.session.withActive {
        val plan = joined.queryExecution.executedPlan.transformUp {
          case stock: CollectMetricsExec => ObserveExec.of(stock)
        }
        JobPlan.stagesOf(plan, salt = "").lineage
      }
      val readings = stages.flatMap(_.plan.collect { case range: RangeExec => range.end })
      assertEquals(1, readings.count(_ == 200), s"$name, $kind")
    }
  }
}
