package carpool.spark.programs

import scala.util.Try

import org.apache.spark.sql.execution.SparkPlan

/**
 * Delta Lake's optimized write shuffles rows only to make fewer files. It reads that shuffle from
 * Spark's block managers, where the pool's shuffles are not. So the rows are written without it.
 */
object DeltaOptimizedWrites {
  private val Operator = "org.apache.spark.sql.delta.perf.DeltaOptimizedWriterExec"

  /** Delta Lake adds the operator after planning, where no rule would see it. */
  def leaveOutShuffle(program: ClassLoader): Unit =
    for (operator <- Try[Class[_]](Class.forName(Operator, false, program))) {
      Interception.around(operator, Seq(operator.getDeclaredMethod("doExecute"))) {
        _.receiver.asInstanceOf[SparkPlan].children.head.execute()
      }
    }
}
