package carpool.spark.window

import carpool.spark.plan.StableSortExec
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.window._

/**
 * Gives the rows of `WindowExec`, in its order, from whole-stage generated code. It is put in by
 * [[CompiledWindows]], which knows what it can do.
 *
 * It pulls its input, so that it can stop after any row of a partition of any size. Its child is
 * therefore a [[StableSortExec]], whose sorter it reads, or a [[CodegenBreakExec]].
 *
 * @param rowLimit each partition's later rows are dropped before anything is computed
 */
case class CompiledWindowExec(
    windowExpression: Seq[NamedExpression],
    partitionSpec: Seq[Expression],
    orderSpec: Seq[SortOrder],
    rowLimit: Option[Int],
    child: SparkPlan
) extends WindowExecBase
    with CodegenSupport {

  /** Where code is not generated, Spark's own operators do the work. */
  override protected def doExecute(): RDD[InternalRow] = {
    val limited = rowLimit.fold(child) {
      WindowGroupLimitExec(partitionSpec, orderSpec, RowNumber(), _, Final, child)
    }
    if (windowExpression.isEmpty) limited.execute()
    else WindowExec(windowExpression, partitionSpec, orderSpec, limited).execute()
  }

  override def inputRDDs(): Seq[RDD[InternalRow]] = child.asInstanceOf[CodegenSupport].inputRDDs()

  override def needCopyResult: Boolean = false

  override protected def canCheckLimitNotReached: Boolean = true

  override protected def doProduce(ctx: CodegenContext): String = {
    val (open, nextRow) = child match {
      case sort: StableSortExec => sort.produceOnDemand(ctx)
      case _: InputAdapter => ("", "inputs[0].hasNext() ? (UnsafeRow) inputs[0].next() : null")
    }
    val partition = new PartitionCode(ctx, child.output)
    val load = partition.loader(nextRow, partitionSpec, rowLimit)
    val position = partition.field("int", "position")
    val (index, row) = (ctx.freshName("index"), ctx.freshName("row"))
    val functions = new FunctionsCode(partition, windowExpression, orderSpec, index, row)
    val emit =
      if (windowExpression.isEmpty) consume(ctx, null, row)
      else consume(ctx, child.output.map(partition.evaluate(_, row)) ++ functions.columns)
    s"""$open
       |while ($limitNotReachedCond $position >= 0) {
       |  if ($position == ${partition.size}) {
       |    $position = $load() ? 0 : -1;
       |    if ($position < 0) break;
       |  }
       |  int $index = $position++;
       |  UnsafeRow $row = ${partition.cursor(looksBack = false)}.at($index);
       |  ${functions.advance}
       |  $emit
       |  $shouldStopCheckCode
       |}""".stripMargin
  }

  override protected def withNewChildInternal(newChild: SparkPlan): CompiledWindowExec =
    copy(child = newChild)
}

/** Passes rows on. Its parent and its child are compiled apart, with an iterator between them. */
case class CodegenBreakExec(child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output
  override def outputOrdering: Seq[SortOrder] = child.outputOrdering
  override def outputPartitioning: Partitioning = child.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = child.execute()

  override protected def withNewChildInternal(newChild: SparkPlan): CodegenBreakExec =
    copy(child = newChild)
}
