package carpool.spark.stream

import org.apache.spark.{InterruptibleIterator, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet, UnsafeProjection}
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/** Runs a script once for each partition. Rows, in and out, are [[Lines]]. */
final case class PipeExec(script: Script, output: Seq[Attribute], child: SparkPlan)
    extends UnaryExecNode {
  override def producedAttributes: AttributeSet = outputSet

  override protected def doExecute(): RDD[InternalRow] = {
    val (piped, columns) = (script, schema)
    child.execute().mapPartitions { rows =>
      val task = TaskContext.get()
      new InterruptibleIterator(task, piped.run(rows, task).map(UnsafeProjection.create(columns)))
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): PipeExec =
    copy(child = newChild)
}
