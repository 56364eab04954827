package carpool.spark.program.compat

import scala.util.Try

import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.spark.sql.execution.SparkPlan

/**
 * Delta Lake's optimized write shuffles rows only to make fewer files. It reads that shuffle from
 * Spark's block managers, where the pool's shuffles are not. So the rows are written without it.
 */
object DeltaOptimizedWrites {
  private val Patch = BytecodePatch.DeltaOptimizedWrite

  /** Delta Lake adds the operator after planning, where no rule would see it. */
  def leaveOutShuffle(program: ClassLoader): Unit =
    for (operator <- Try[Class[_]](Class.forName(Patch.className, false, program))) {
      Interception.around(Patch.on(operator)) {
        _.receiver.asInstanceOf[SparkPlan].children.head.execute()
      }
    }
}
