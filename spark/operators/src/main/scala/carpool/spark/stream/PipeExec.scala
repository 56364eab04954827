package carpool.spark.stream

import carpool.metadata.spec.StoredFile
import carpool.spark.task.{Bindable, BlockSource, RunsExternalCode}
import org.apache.spark.{InterruptibleIterator, TaskContext}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet, UnsafeProjection}
import org.apache.spark.sql.execution.{SparkPlan, UnaryExecNode}

/** Runs a script once for each partition. Rows, in and out, are [[Lines]]. */
final case class PipeExec(script: Script, output: Seq[Attribute], child: SparkPlan)
    extends UnaryExecNode
    with Bindable
    with RunsExternalCode {
  override def producedAttributes: AttributeSet = outputSet

  override def bind(source: StoredFile => BlockSource): SparkPlan =
    copy(script = script.copy(files = script.files.from(source)))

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
