package carpool.spark.window

import carpool.spark.operators.{GroupSizeLimits, StableSortExec}
import carpool.spark.sort.{LoopsInStretches, SortSteps}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenContext
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.window._

/**
 * Gives the rows of `WindowExec`, in its order, from whole-stage generated code. It is put in by
 * [[CompiledWindows]], which knows what it can do.
 *
 * It pulls its input, so that it can stop after any row of a partition of any size. Its child is
 * therefore a [[StableSortExec]], whose pages it reads.
 *
 * @param rowLimit each partition's later rows are dropped before anything is computed
 * @param firstIndex see [[CompiledWindows.apply]]
 */
case class CompiledWindowExec(
    windowExpression: Seq[NamedExpression],
    partitionSpec: Seq[Expression],
    orderSpec: Seq[SortOrder],
    rowLimit: Option[Int],
    firstIndex: Long,
    child: SparkPlan
) extends WindowExecBase
    with LoopsInStretches {

  /** Where code is not generated, Spark's own operators do the work. */
  override protected def doExecute(): RDD[InternalRow] = {
    val limited = rowLimit.fold(child) {
      WindowGroupLimitExec(partitionSpec, orderSpec, RowNumber(), _, Final, child)
    }
    if (windowExpression.isEmpty) limited.execute()
    else {
      val window = WindowExec(windowExpression, partitionSpec, orderSpec, limited)
      GroupSizeLimits.guard(window, firstIndex).execute()
    }
  }

  override def inputRDDs(): Seq[RDD[InternalRow]] = child.asInstanceOf[CodegenSupport].inputRDDs()

  override def needCopyResult: Boolean = false

  override protected def canCheckLimitNotReached: Boolean = true

  /** Spark defines the ranking functions with INT counters. Other functions have no such limit. */
  private def tooManyRows: Option[String] =
    Call.allIn(windowExpression).map(_.windowFunction).collectFirst {
      case ranking: AggregateWindowFunction => CompiledWindowExec.tooManyRows(ranking.prettyName)
    }

  override protected def doProduce(ctx: CodegenContext): String = {
    val pages = child match {
      case sort: StableSortExec => sort.producePages(ctx)
      // The sort has a key that no code can be generated for.
      case _: InputAdapter =>
        s"${ctx.addReferenceObj("paging", new SortSteps(Nil, child.schema, 0))}.ofRows(inputs[0])"
    }
    val partition = new PartitionCode(ctx, child.output)
    import partition.position
    def load(move: String) = s"${partition.loader(move, Int.MaxValue - firstIndex, tooManyRows)}()"
    val (index, row, end) = (ctx.freshName("index"), ctx.freshName("row"), ctx.freshName("stop"))
    val cursor = partition.cursor(looksBack = false)
    val functions = new FunctionsCode(partition, windowExpression, orderSpec, index, row)
    val open = partition.open(pages, partitionSpec, rowLimit, firstIndex)
    val emit = consume(ctx, child.output.map(partition.evaluate(_, row)) ++ functions.columns)
    val loop = inStretches(ctx, s"($position < ${partition.end} || ${load("next()")})") {
      s"""do {
         |  long $end = Math.min(${partition.end}, $position + ${LoopsInStretches.MaxRows}L);
         |  while ($limitNotReachedCond $position < $end) {
         |    long $index = $position++;
         |    ${PartitionCode.Row} $row = $cursor.at($index);
         |    ${functions.advance}
         |    $emit
         |    $stopCheck
         |  }
         |} while ($limitNotReachedCond ${load(s"nextInPage($position)")});""".stripMargin
    }
    s"$open\n$loop"
  }

  override protected def withNewChildInternal(newChild: SparkPlan): CompiledWindowExec =
    copy(child = newChild)
}

object CompiledWindowExec {
  def tooManyRows(ranking: String): String =
    s"a window partition has over 2.1 billion rows, and $ranking() counts rows in an INT. Add a " +
      "column to PARTITION BY, or number the rows with count(*) OVER (... ROWS UNBOUNDED " +
      "PRECEDING), which is a BIGINT"
}
