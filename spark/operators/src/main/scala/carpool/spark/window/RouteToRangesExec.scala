package carpool.spark.window

import carpool.spark.task.StreamsRows
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.BindReferences.bindReferences
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.execution.{CodegenSupport, SparkPlan}
import org.apache.spark.sql.types.{BooleanType, IntegerType}

/**
 * Gives each row once for each of the [[WindowRanges]] that needs it.
 *
 * @param range the added column with that range's number
 * @param isCopy the added column that is true if the row is only there for other rows' frames
 */
final case class RouteToRangesExec(
    keys: Seq[Expression],
    order: Seq[SortOrder],
    ranges: WindowRanges,
    range: Attribute,
    isCopy: Attribute,
    child: SparkPlan
) extends StreamsRows
    with CodegenSupport {
  override def output: Seq[Attribute] = child.output :+ range :+ isCopy

  override def producedAttributes: AttributeSet = AttributeSet(Seq(range, isCopy))

  private def by =
    WindowKeys.of(bindReferences(keys, child.output), bindReferences(order, child.output))

  override protected def doExecute(): RDD[InternalRow] = {
    val (all, plan, bound, columns) = (child.execute(), ranges, by, output)
    val inputs = all.getNumPartitions
    all.mapPartitionsWithIndex { (input, rows) =>
      val router = new RangeRouter(plan, bound, input, inputs)
      val keyOf = UnsafeProjection.create(bound.keys)
      val valueOf = UnsafeProjection.create(bound.order.map(_.child))
      val (joined, toUnsafe) = (new JoinedRow, UnsafeProjection.create(columns, columns))
      rows.flatMap { row =>
        if (router.isHot(keyOf(row))) router.place(valueOf(row))
        Iterator
          .range(router.first, router.last + 1)
          .map(to => toUnsafe(joined(row, InternalRow(to, to != router.own))))
      }
    }
  }

  override def inputRDDs(): Seq[RDD[InternalRow]] = child.asInstanceOf[CodegenSupport].inputRDDs()

  override def needCopyResult: Boolean =
    ranges.hot.exists(_.starts.nonEmpty) || child.asInstanceOf[CodegenSupport].needCopyResult

  override def usedInputs: AttributeSet = child.outputSet

  override protected def doProduce(ctx: CodegenContext): String =
    child.asInstanceOf[CodegenSupport].produce(ctx, this)

  override def doConsume(ctx: CodegenContext, input: Seq[ExprCode], row: ExprCode): String = {
    val kind = classOf[RangeRouter].getName
    val router = ctx.addMutableState(kind, "router", forceInline = true)
    // A literal would make the code differ with the table's size, and so be compiled again.
    val inputs = ctx.addReferenceObj("inputs", Int.box(inputRDDs().head.getNumPartitions))
    ctx.addPartitionInitializationStatement(
      s"""$router = new $kind(${ctx.addReferenceObj("ranges", ranges)},
         |  ${ctx.addReferenceObj("keys", by)}, partitionIndex, $inputs.intValue());""".stripMargin
    )
    ctx.currentVars = input
    val key = GenerateUnsafeProjection.createCode(ctx, by.keys)
    val value = GenerateUnsafeProjection.createCode(ctx, by.order.map(_.child))
    val (to, copied) = (ctx.freshName("range"), ctx.freshName("isCopy"))
    val added = Seq(JavaCode.variable(to, IntegerType), JavaCode.variable(copied, BooleanType))
    s"""${key.code}
       |if ($router.isHot(${key.value})) {
       |  ${value.code}
       |  $router.place(${value.value});
       |}
       |for (int $to = $router.first(); $to <= $router.last(); $to++) {
       |  boolean $copied = $to != $router.own();
       |  ${consume(ctx, input ++ added.map(ExprCode.forNonNullValue))}
       |}""".stripMargin
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}
