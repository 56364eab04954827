package carpool.spark.plan.rules

import scala.util.Try

import org.apache.spark.carpool.codegen.Bytecode
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, SortOrder}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution._

/**
 * Compiles whole-stage code in this process, and runs it from its [[Bytecode]] if that is sent.
 *
 * @param mayInterpret whether code that does not compile is left to the child
 */
final case class PrecompiledExec(
    child: WholeStageCodegenExec,
    sendsBytecode: Boolean,
    mayInterpret: Boolean
) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output
  override def outputOrdering: Seq[SortOrder] = child.outputOrdering
  override def outputPartitioning: Partitioning = child.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = {
    val (context, source) = child.doCodeGen()
    val compiled = Try(Bytecode.compile(source))
    for (failure <- compiled.failed if !mayInterpret) throw new PrecompiledExec.NotCompiled(failure)
    compiled.toOption
      .filter(sendsBytecode && _.sizes.maxMethodCodeSize <= conf.hugeMethodLimit)
      .fold(child.execute())(run(_, context.references.toArray))
  }

  private def run(code: Bytecode, references: Array[Any]): RDD[InternalRow] = {
    val inputs = child.child.asInstanceOf[CodegenSupport].inputRDDs()
    require(inputs.size <= 2, "generated code has two inputs at most")
    val opened =
      if (inputs.size == 1) inputs.head.mapPartitions(only => Iterator(Array(only)))
      else inputs.head.zipPartitions(inputs.last)((left, right) => Iterator(Array(left, right)))
    opened.mapPartitionsWithIndex { (index, all) =>
      val rows = code.load().generate(references).asInstanceOf[BufferedRowIterator]
      rows.init(index, all.next())
      new PrecompiledExec.Rows(rows)
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(newChild.asInstanceOf[WholeStageCodegenExec])
}

object PrecompiledExec {
  final class NotCompiled(cause: Throwable) extends RuntimeException(cause)

  def rowsOf(plan: SparkPlan, sendsBytecode: Boolean, mayInterpret: Boolean): RDD[InternalRow] = {
    val checked = CollapseCodegenStages()(plan).transformUp {
      case generated: WholeStageCodegenExec =>
        PrecompiledExec(generated, sendsBytecode, mayInterpret)
    }
    // Metrics are created lazily and need the session, which a task does not have. Some operators,
    // such as that of MERGE, first use theirs in a task.
    checked.foreach(_.metrics)
    checked.execute()
  }

  private final class Rows(generated: BufferedRowIterator) extends Iterator[InternalRow] {
    override def hasNext: Boolean = generated.hasNext
    override def next(): InternalRow = generated.next()
  }
}
