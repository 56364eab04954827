package carpool.spark.task

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.execution.{CodegenSupport, SparkPlan, UnaryExecNode}
import org.apache.spark.sql.types.{IntegerType, LongType}

/** Adds the index of each row's input, and the row's number in that input, counted from 0. */
final case class RowNumbersExec(
    child: SparkPlan,
    input: Attribute = AttributeReference("input", IntegerType, nullable = false)(),
    number: Attribute = AttributeReference("row", LongType, nullable = false)()
) extends UnaryExecNode
    with CodegenSupport {
  override def output: Seq[Attribute] = child.output :+ input :+ number

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override def producedAttributes: AttributeSet = AttributeSet(Seq(input, number))

  override def usedInputs: AttributeSet = AttributeSet.empty

  override def inputRDDs(): Seq[RDD[InternalRow]] = child.asInstanceOf[CodegenSupport].inputRDDs()

  override protected def doProduce(ctx: CodegenContext): String =
    child.asInstanceOf[CodegenSupport].produce(ctx, this)

  override def doConsume(ctx: CodegenContext, columns: Seq[ExprCode], row: ExprCode): String = {
    val index = ctx.addMutableState("int", "inputIndex")
    val count = ctx.addMutableState("long", "rowCount")
    ctx.addPartitionInitializationStatement(s"$index = partitionIndex; $count = 0L;")
    val (ownIndex, ownNumber) = (ctx.freshName("input"), ctx.freshName("number"))
    val added = Seq(ownIndex -> IntegerType, ownNumber -> LongType).map { case (name, dataType) =>
      ExprCode(code"", FalseLiteral, JavaCode.variable(name, dataType))
    }
    s"""int $ownIndex = $index;
       |long $ownNumber = $count++;
       |${consume(ctx, columns ++ added)}""".stripMargin
  }

  override protected def doExecute(): RDD[InternalRow] = {
    val columns = output
    child.execute().mapPartitionsWithIndex { (index, rows) =>
      val toUnsafe = UnsafeProjection.create(columns, columns)
      val (joined, added) = (new JoinedRow, new SpecificInternalRow(Seq(IntegerType, LongType)))
      added.setInt(0, index)
      added.setLong(1, -1)
      rows.map { row =>
        added.setLong(1, added.getLong(1) + 1)
        toUnsafe(joined(row, added))
      }
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): SparkPlan =
    copy(child = newChild)
}
