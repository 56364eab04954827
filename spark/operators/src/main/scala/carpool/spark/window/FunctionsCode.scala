package carpool.spark.window

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.catalyst.expressions.codegen.Block._

/**
 * Generates the code for a window's columns. Whatever could fail is evaluated for every row, as in
 * Spark. What is only read from a row is left until an operator above wants it.
 *
 * @param index the Java variable that holds the current row's place in its partition
 * @param row the one that holds that row
 */
private final class FunctionsCode(
    partition: PartitionCode,
    windowColumns: Seq[NamedExpression],
    order: Seq[SortOrder],
    index: String,
    row: String
) {
  import partition.ctx

  private val statements = Seq.newBuilder[String]
  private val expressions = Call.allIn(windowColumns)
  private val calls = expressions.map(Call.of(_, order).get)

  /** For each offset, a variable that holds the row there, or null outside the partition. */
  private val shiftedRows: Map[Int, String] =
    calls.collect { case call: Call.Shifted => call.rows }.distinct.map(n => n -> rowAt(n)).toMap

  private val folds: Map[Call, ExprCode] = {
    val all = calls.collect { case call: Call.Folded => call }.distinct
    all
      .map(_.frame)
      .distinct
      .flatMap { frame =>
        val sharing = all.filter(_.frame == frame)
        val aggregates = sharing.map(call => new AggregateCode(partition, call.function))
        statements += s"${new FrameCode(partition, frame, order, aggregates).advance}($row, $index);"
        sharing.zip(aggregates.map(_.result))
      }
      .toMap
  }

  val columns: Seq[ExprCode] = windowColumns.map {
    case Alias(call: WindowExpression, _) => valueOf(call)
    case column =>
      val used = Call.allIn(Seq(column))
      val names = used.map(call => AttributeReference("call", call.dataType)())
      val outer = column.transformDown { case call: WindowExpression => names(used.indexOf(call)) }
      evaluated(partition.evaluate(outer, row, names.zip(used.map(c => evaluated(valueOf(c))))))
  }

  /** Statements to run for each row in turn, ahead of the code of [[columns]]. */
  val advance: String = statements.result().mkString("\n")

  private def rowAt(offset: Int): String = {
    val (shifted, place) = (ctx.freshName("shiftedRow"), s"$index + (${offset}L)")
    statements +=
      s"""${PartitionCode.Row} $shifted = $place < ${partition.first} || $place >= ${partition.end}
         |  ? null : ${partition.cursor(looksBack = false)}.at($place);""".stripMargin
    shifted
  }

  private def valueOf(expression: WindowExpression): ExprCode =
    calls(expressions.indexOf(expression)) match {
      case call: Call.Folded => folds(call).copy()
      case call @ Call.Shifted(_: Attribute, _, _: Literal) => shifted(call)
      case call: Call.Shifted => evaluated(shifted(call))
    }

  private def shifted(call: Call.Shifted): ExprCode = {
    val dataType = call.input.dataType
    val isNull = JavaCode.isNullVariable(ctx.freshName("isNull"))
    val value = JavaCode.variable(ctx.freshName("value"), dataType)
    def from(source: ExprCode) =
      code"${source.code}\n$isNull = ${source.isNull}; $value = ${source.value};"
    val block =
      code"""boolean $isNull;
            |${CodeGenerator.javaType(dataType)} $value;
            |if (${shiftedRows(call.rows)} != null) {
            |  ${from(partition.evaluate(call.input, shiftedRows(call.rows)))}
            |} else {
            |  ${from(partition.evaluate(call.default, row))}
            |}""".stripMargin
    ExprCode(block, isNull, value)
  }

  private def evaluated(value: ExprCode): ExprCode = {
    statements += value.code.toString
    value.copy(code = EmptyBlock)
  }
}
