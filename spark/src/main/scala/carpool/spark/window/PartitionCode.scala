package carpool.spark.window

import carpool.metadata.common.UserError
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.types.{DataType, DecimalType}

/** Generates the code that holds a window's current partition, and evaluates things on its rows. */
private final class PartitionCode(
    val ctx: CodegenContext,
    val input: Seq[Attribute],
    firstIndex: Long
) {

  /** Java for the index of the first row. */
  val first: String = s"${firstIndex}L"

  private val rowsClass = classOf[PartitionRows].getName
  private val rows =
    ctx.addMutableState(
      rowsClass,
      "rows",
      v => s"$v = new $rowsClass(${input.size}, $first);",
      true
    )

  /** Java for the index after the last row. */
  val end: String = s"$rows.endIndex()"

  val size: String = s"($end - $first)"

  def cursor(looksBack: Boolean): String =
    ctx.addMutableState(
      s"$rowsClass.Cursor",
      "cursor",
      v => s"$v = $rows.cursor($looksBack);",
      true
    )

  def field(javaType: String, name: String): String =
    ctx.addMutableState(javaType, name, forceInline = true)

  /** Fields for a value that outlives the row it came from. */
  def variable(dataType: DataType): ExprCode = ExprCode(
    JavaCode.isNullGlobal(field("boolean", "isNull")),
    JavaCode.global(field(CodeGenerator.javaType(dataType), "value"), dataType)
  )

  /** Stores a value whose code has run. What may point into a row is copied. */
  def assign(variable: ExprCode, dataType: DataType, isNull: String, value: String): String = {
    val owned =
      if (CodeGenerator.isPrimitiveType(dataType) || dataType.isInstanceOf[DecimalType]) value
      else s"$isNull ? null : (${CodeGenerator.javaType(dataType)}) InternalRow.copyValue($value)"
    s"${variable.isNull} = $isNull; ${variable.value} = $owned;"
  }

  /** Adds a method, and gives the name to call it by. */
  def method(result: String, name: String, parameters: String)(body: String): String = {
    val fresh = ctx.freshName(name)
    ctx.addNewFunction(fresh, s"private $result $fresh($parameters) {\n$body\n}")
  }

  /** The expression may refer to the columns of `row`, and to `variables`. */
  def evaluate(
      expression: Expression,
      row: String,
      variables: Seq[(Attribute, ExprCode)] = Nil
  ): ExprCode = {
    ctx.INPUT_ROW = row
    ctx.currentVars = input.map(_ => null) ++ variables.map(_._2)
    BindReferences.bindReference(expression, input ++ variables.map(_._1)).genCode(ctx)
  }

  /**
   * A method that reads the next partition, or returns false if there is none.
   *
   * @param nextRow Java for the next row or null. A row must stay valid until the next is asked for.
   * @param tooManyRows the error for a partition of more rows than an INT can count, if that is one
   */
  def loader(
      nextRow: String,
      keys: Seq[Expression],
      rowLimit: Option[Int],
      tooManyRows: Option[String]
  ): String = {
    val checkSize = tooManyRows.fold("") { message =>
      val error = s"new ${classOf[UserError].getName}(${ctx.addReferenceObj("message", message)})"
      s"if ($end > Integer.MAX_VALUE) throw $error;"
    }
    val current = keys.map(key => variable(key.dataType))
    val remember = keys.zip(current).map { case (key, variable) =>
      val value = evaluate(key, "row")
      s"${value.code}\n${assign(variable, key.dataType, value.isNull.code, value.value.code)}"
    }
    val compare = keys.zip(current).map { case (key, variable) =>
      val value = evaluate(key, "row")
      val equal = ctx.genEqual(key.dataType, value.value.code, variable.value.code)
      s"""${value.code}
         |if (${value.isNull} != ${variable.isNull}) break;
         |if (!${variable.isNull} && !($equal)) break;""".stripMargin
    }
    val (started, waiting) = (field("boolean", "started"), field("UnsafeRow", "firstOfNext"))
    method("boolean", "loadPartition", "")(
      s"""$rows.clear();
         |if (!$started) {
         |  $started = true;
         |  $waiting = $nextRow;
         |}
         |UnsafeRow row = $waiting;
         |if (row == null) return false;
         |${remember.mkString("\n")}
         |while (true) {
         |  ${rowLimit.fold("")(limit => s"if ($size < $limit)")} $rows.add(row);
         |  $checkSize
         |  row = $nextRow;
         |  if (row == null) break;
         |  ${compare.mkString("\n")}
         |}
         |$waiting = row;
         |return true;""".stripMargin
    )
  }
}
