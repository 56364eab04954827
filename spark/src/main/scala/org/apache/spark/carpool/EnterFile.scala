package org.apache.spark.carpool

import org.apache.spark.rdd.InputFileBlockHolder
import org.apache.spark.sql.catalyst.expressions.{Expression, Predicate, UnaryExpression}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.unsafe.types.UTF8String

/** Always true. It tells `input_file_name()` which file the row is from, as Spark's scans do. */
final case class EnterFile(child: Expression) extends UnaryExpression with Predicate {
  override protected def nullSafeEval(path: Any): Any = EnterFile.at(path.asInstanceOf[UTF8String])

  override protected def doGenCode(context: CodegenContext, result: ExprCode): ExprCode =
    defineCodeGen(context, result, path => s"${classOf[EnterFile].getName}.at($path)")

  override protected def withNewChildInternal(other: Expression): EnterFile = copy(other)
}

object EnterFile {
  def at(path: UTF8String): Boolean = {
    if (InputFileBlockHolder.getInputFilePath != path) InputFileBlockHolder.set(s"$path", 0, -1)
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
