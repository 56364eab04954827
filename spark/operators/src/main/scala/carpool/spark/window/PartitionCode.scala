package carpool.spark.window

import carpool.metadata.common.UserError
import carpool.spark.operators.CheaperExpressions
import carpool.spark.sort.PageRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.types.{DataType, DecimalType}

/** Generates the code that holds a window's current partition, and evaluates things on its rows. */
private final class PartitionCode(val ctx: CodegenContext, val input: Seq[Attribute]) {
  private val rowsClass = classOf[PartitionRows].getName
  private val rows = field(rowsClass, "rows")
  private val cursors = Seq.newBuilder[String]

  /** Java for the index of the first row. */
  val first: String = field("long", "first")

  /** Java for the index after the last row. */
  val end: String = field("long", "end")

  /** Java for the index of the next row to give. */
  val position: String = field("long", "position")

  val size: String = s"($end - $first)"

  def cursor(looksBack: Boolean): String = {
    val cursor = field(s"$rowsClass.Cursor", "cursor")
    cursors += s"$cursor = $rows.cursor($looksBack);"
    cursor
  }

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
    val bound = BindReferences.bindReference(expression, input ++ variables.map(_._1))
    CheaperExpressions.in(bound).genCode(ctx)
  }

  /**
   * Statements that open the input the first time they run. No cursor may be added afterwards.
   *
   * @param pages Java for the sorted `PageSource`
   */
  def open(
      pages: String,
      keys: Seq[Expression],
      rowLimit: Option[Int],
      startIndex: Long
  ): String = {
    val schema = ctx.addReferenceObj("schema", DataTypeUtils.fromAttributes(input))
    val columns = keys.collect { case key: Attribute => input.indexWhere(_.exprId == key.exprId) }
    val maxRows = rowLimit.fold(Long.MaxValue)(_.toLong)
    s"""if ($rows == null) {
       |  $rows = new $rowsClass(
       |    $schema, $pages, new int[] {${columns.mkString(", ")}}, ${maxRows}L, ${startIndex}L);
       |  ${cursors.result().mkString("\n")}
       |}""".stripMargin
  }

  /**
   * A method that moves on to the next partition, or returns false.
   *
   * @param move the call of [[PartitionRows]] that does so
   * @param tooManyRows the error for a partition of more than `maxRows`, if that is one
   */
  def loader(move: String, maxRows: Long, tooManyRows: Option[String]): String = {
    val checkSize = tooManyRows.fold("") { message =>
      val error = s"new ${classOf[UserError].getName}(${ctx.addReferenceObj("message", message)})"
      s"if ($size > ${maxRows}L) throw $error;"
    }
    method("boolean", "loadPartition", "")(
      s"""if (!$rows.$move) return false;
         |$position = $first = $rows.firstIndex();
         |$end = $rows.endIndex();
         |$checkSize
         |return true;""".stripMargin
    )
  }
}

private object PartitionCode {

  /** The Java type of a row. */
  val Row: String = classOf[PageRow].getName
}
