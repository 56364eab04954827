package carpool.spark.plan.rules

import java.util.function.UnaryOperator

import scala.jdk.CollectionConverters._

import carpool.spark.sort.{RowOrder, SortKey, StableSorter}
import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution._

/** Sorts each partition. Unlike `SortExec`, it keeps equal rows in their order of arrival. */
case class StableSortExec(sortOrder: Seq[SortOrder], child: SparkPlan)
    extends UnaryExecNode
    with BlockingOperatorWithCodegen {

  override def output: Seq[Attribute] = child.output
  override def outputOrdering: Seq[SortOrder] = sortOrder
  override def outputPartitioning: Partitioning = child.outputPartitioning

  private def sorters = new StableSorters(BindReferences.bindReferences(sortOrder, output), output)

  override protected def doExecute(): RDD[InternalRow] = {
    val factory = sorters
    child.execute().mapPartitions(factory.sort)
  }

  override def inputRDDs(): Seq[RDD[InternalRow]] = child.asInstanceOf[CodegenSupport].inputRDDs()

  // Rows are consumed whole, so no column needs to be evaluated ahead of `doConsume`.
  override def usedInputs: AttributeSet = AttributeSet.empty

  /** The name of the generated field that holds the sorter. */
  private var sorter: String = _

  /**
   * For a parent that pulls rows, in place of `produce`.
   *
   * @return
   *   statements that sort the input the first time they run, and an expression for the next row,
   *   which is null after the last
   */
  def produceOnDemand(ctx: CodegenContext): (String, String) = {
    sorter = ctx.addMutableState(classOf[StableSorter].getName, "sorter", forceInline = true)
    val fillName = ctx.freshName("fillSorter")
    // The child's code may use `partitionIndex`, and may end up in a nested class.
    val fill = ctx.addNewFunction(
      fillName,
      s"""private void $fillName(int partitionIndex) throws java.io.IOException {
         |  ${child.asInstanceOf[CodegenSupport].produce(ctx, this)}
         |}""".stripMargin
    )
    val sort =
      s"""if ($sorter == null) {
         |  $sorter = ${ctx.addReferenceObj("sorters", sorters)}.create();
         |  $fill(partitionIndex);
         |}""".stripMargin
    (sort, s"$sorter.next()")
  }

  override protected def doProduce(ctx: CodegenContext): String = {
    val (sort, nextRow) = produceOnDemand(ctx)
    val row = ctx.freshName("sortedRow")
    s"""$sort
       |while ($limitNotReachedCond $sorter != null) {
       |  UnsafeRow $row = $nextRow;
       |  if ($row == null) break;
       |  ${consume(ctx, null, row)}
       |  if (shouldStop()) return;
       |}""".stripMargin
  }

  override def doConsume(ctx: CodegenContext, input: Seq[ExprCode], row: ExprCode): String =
    s"""${row.code}
       |$sorter.add((UnsafeRow) ${row.value});""".stripMargin

  override protected def withNewChildInternal(newChild: SparkPlan): StableSortExec =
    copy(child = newChild)
}

/** Makes a task's sorter. It is public because generated code calls it. */
final class StableSorters(boundOrder: Seq[SortOrder], input: Seq[Attribute]) extends Serializable {

  def create(): StableSorter = new StableSorter(TaskContext.get(), rowOrder())

  def sort(rows: Iterator[InternalRow]): Iterator[InternalRow] = {
    val sorter = create()
    lazy val toUnsafe = UnsafeProjection.create(input.map(_.dataType).toArray)
    rows.foreach {
      case row: UnsafeRow => sorter.add(row)
      case row => sorter.add(toUnsafe(row))
    }
    Iterator.continually(sorter.next()).takeWhile(_ != null)
  }

  private def rowOrder(): RowOrder = {
    val leading = boundOrder.takeWhile(order => SortKey.Kind.of(order.dataType).isPresent)
    val columns = leading.map(_.child).collect { case column: BoundReference => column.ordinal }
    val (keyRow, ordinals) =
      if (columns.size == leading.size) (UnaryOperator.identity[UnsafeRow], columns)
      else {
        val project = UnsafeProjection.create(leading.map(_.child))
        ((row => project(row)): UnaryOperator[UnsafeRow], leading.indices)
      }
    val keys = leading.zip(ordinals).map { case (order, ordinal) =>
      val kind = SortKey.Kind.of(order.dataType).get
      new SortKey(ordinal, kind, order.isAscending, order.nullOrdering == NullsFirst)
    }
    // Most sorts never compare two rows, and need not generate the code for it.
    lazy val ordering = RowOrdering.create(boundOrder, input)
    val complete = leading.size == boundOrder.size
    new RowOrder(
      DataTypeUtils.fromAttributes(input),
      ordering.compare(_, _),
      keyRow,
      keys.asJava,
      complete
    )
  }
}
