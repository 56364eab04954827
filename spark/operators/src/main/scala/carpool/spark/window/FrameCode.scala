package carpool.spark.window

import carpool.spark.window.PartitionCode.Row
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{DeclarativeAggregate, NoOp}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodeGenerator, ExprCode, JavaCode}
import org.apache.spark.sql.types.IntegerType

/**
 * Generates the code that moves a frame along a partition. A frame's rows are always folded from
 * its first to its last, and never taken out again, so sums of doubles and overflows are Spark's.
 */
private final class FrameCode(
    partition: PartitionCode,
    frame: Frame,
    order: Seq[SortOrder],
    aggregates: Seq[AggregateCode]
) {
  private val cursor = partition.cursor(looksBack = frame.first.isDefined)

  /** The index after the frame's last row. */
  private val end = partition.field("long", "frameEnd")

  private val reset = aggregates.map(_.reset).mkString("\n")
  private val finish = aggregates.map(_.finish).mkString("\n")
  private val canGrow =
    s"$end < ${partition.end}" + frame.last.fold("")(last => s" && ${comparer(last)(end)} <= 0")

  /** A method to call with each row and its index in turn. It sets the aggregates' results. */
  val advance: String = partition.method("void", "advanceFrame", s"$Row current, long index") {
    frame.first.fold(growing)(sliding)
  }

  private def growing: String =
    s"""if (index == ${partition.first}) {
       |  $end = index;
       |  $reset
       |}
       |long oldEnd = $end;
       |for (; $canGrow; $end++) {
       |  ${add(end)}
       |}
       |if (index == ${partition.first} || $end != oldEnd) {
       |  $finish
       |}""".stripMargin

  private def sliding(first: Bound): String = {
    val start = partition.field("long", "frameStart")
    val againstFirst = comparer(first)
    s"""if (index == ${partition.first}) $start = $end = index;
       |long oldStart = $start;
       |long next = $end;
       |while ($start < $end && ${againstFirst(start)} < 0) $start++;
       |for (; $canGrow; $end++) {
       |  if (${againstFirst(end)} < 0) $cursor.forgetBefore(++$start);
       |}
       |$cursor.forgetBefore($start);
       |if (index == ${partition.first} || $start != oldStart) {
       |  $reset
       |  next = $start;
       |} else if (next == $end) {
       |  return;
       |}
       |for (; next < $end; next++) {
       |  ${add("next")}
       |}
       |$finish""".stripMargin
  }

  private def add(index: String): String = {
    val row = if (aggregates.exists(_.readsRows)) s"$cursor.at($index)" else "null"
    s"$Row added = $row;\n${aggregates.map(_.add("added")).mkString("\n")}"
  }

  /** Java for a number whose sign says on which side of the bound the row at some index lies. */
  private def comparer(bound: Bound): String => String = bound match {
    case Bound.Rows(offset) => other => s"($other - (index + (${offset}L)))"
    case Bound.Range(keys) =>
      val compare = partition.method("int", "compare", s"$Row other, $Row current") {
        order.lazyZip(keys).map(compareKey).mkString("int sign;\n", "\n", "\nreturn 0;")
      }
      other => s"$compare($cursor.at($other), current)"
  }

  private def compareKey(key: SortOrder, bound: Expression): String = {
    val (left, right) =
      (partition.evaluate(key.child, "other"), partition.evaluate(bound, "current"))
    val nullSign = if (key.nullOrdering == NullsFirst) -1 else 1
    s"""${left.code}
       |${right.code}
       |if (${left.isNull} != ${right.isNull}) return ${left.isNull} ? $nullSign : ${-nullSign};
       |if (!${left.isNull}) {
       |  sign = ${partition.ctx.genComp(key.dataType, left.value.code, right.value.code)};
       |  if (sign != 0) return ${if (key.isAscending) "sign" else "-sign"};
       |}""".stripMargin
  }
}

/** Generates the statements that fold rows into one aggregate, whose buffer is kept in fields. */
private final class AggregateCode(partition: PartitionCode, function: DeclarativeAggregate) {
  private val buffer = function.aggBufferAttributes.map(a => a -> partition.variable(a.dataType))

  private val partitionSize = function match {
    case sized: SizeBasedWindowFunction =>
      // The cast is exact: the loader refuses a larger partition for every ranking function.
      val size = JavaCode.expression(s"(int) ${partition.size}", IntegerType)
      Seq(sized.n -> ExprCode.forNonNullValue(size))
    case _ => Nil
  }

  /** Valid after [[finish]]. */
  val result: ExprCode = partition.variable(function.dataType)

  val readsRows: Boolean = function.updateExpressions.exists(_.references.exists { column =>
    partition.input.exists(_.exprId == column.exprId)
  })

  val reset: String = s"${setter("reset", buffer.map(_._2), function.initialValues)}(null);"

  val finish: String = s"${setter("finish", Seq(result), Seq(function.evaluateExpression))}(null);"

  private val update = setter("update", buffer.map(_._2), function.updateExpressions)

  def add(row: String): String = s"$update($row);"

  /** A method that computes all the values before it stores any, since they read each other. */
  private def setter(name: String, variables: Seq[ExprCode], values: Seq[Expression]): String = {
    val steps = variables.zip(values).filter(_._2 != NoOp).map { case (variable, expression) =>
      val computed = partition.evaluate(expression, "row", buffer ++ partitionSize)
      val (isNull, value) = (partition.ctx.freshName("isNull"), partition.ctx.freshName("value"))
      val compute =
        s"""${computed.code}
           |boolean $isNull = ${computed.isNull};
           |${CodeGenerator
            .javaType(expression.dataType)} $value = ${computed.value};""".stripMargin
      (compute, partition.assign(variable, expression.dataType, isNull, value))
    }
    partition.method("void", name, s"$Row row")(
      (steps.map(_._1) ++ steps.map(_._2)).mkString("\n")
    )
  }
}
