package org.apache.spark.carpool.task

import org.apache.spark.rdd.InputFileBlockHolder
import org.apache.spark.sql.catalyst.expressions.{Expression, Predicate, TernaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.unsafe.types.UTF8String

/**
 * Always true. It tells `input_file_name()` and its kin which file and block the row is from, as
 * Spark's scans do.
 */
final case class EnterFile(first: Expression, second: Expression, third: Expression)
    extends TernaryExpression
    with Predicate {
  override protected def nullSafeEval(path: Any, start: Any, length: Any): Any =
    EnterFile.at(path.asInstanceOf[UTF8String], start.asInstanceOf[Long], length.asInstanceOf[Long])

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode =
    defineCodeGen(
      context,
      result,
      (path, start, length) => s"${classOf[EnterFile].getName}.at($path, $start, $length)"
    )

  override protected def withNewChildrenInternal(
      path: Expression,
      start: Expression,
      length: Expression
  ): EnterFile =
    copy(path, start, length)
}

object EnterFile {
  def at(path: UTF8String, start: Long, length: Long): Boolean = {
    val isSame = InputFileBlockHolder.getInputFilePath == path &&
      InputFileBlockHolder.getStartOffset == start && InputFileBlockHolder.getLength == length
    if (!isSame) InputFileBlockHolder.set(s"$path", start, length)
    true
  }

  /** As in Spark's scans, since a task may go on with rows that come from no file. */
  def leavingAtTheEnd[T](scan: Iterator[T]): Iterator[T] = scan ++ {
    InputFileBlockHolder.unset()
    Iterator.empty
  }

  /** For the start of each input, since several share a task. Python's threads inherit the holder. */
  def reset(): Unit = {
    InputFileBlockHolder.unset()
    InputFileBlockHolder.initialize()
  }
}
