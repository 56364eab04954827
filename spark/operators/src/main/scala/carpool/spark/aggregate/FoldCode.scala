package carpool.spark.aggregate

import carpool.spark.aggregate.PackedValue.Record
import carpool.spark.expression.{Evaluation, Unshared}
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Expression}
import org.apache.spark.sql.catalyst.expressions.codegen._

/**
 * Generates the code of a [[FoldPlan]]. Each method handles only a few values, because the JVM does
 * not compile a method of over 8,000 bytes.
 */
private final class FoldCode(ctx: CodegenContext, plan: FoldPlan) {
  import FoldCode._

  /** The methods of a [[Fold]]. */
  def foldMethods: String = {
    val starts = inPortions(plan.steps)(_.initialValues).map(startMethod)
    val updates = inPortions(plan.steps)(_.updates).map(updateMethod)
    s"""public void start($Table table, int first) {
       |  ${starts.map(name => s"$name(table, first);").mkString("\n")}
       |}
       |public void update($Table table, $Batch batch) {
       |  ${updates.map(name => s"$name(table, batch);").mkString("\n")}
       |}""".stripMargin
  }

  /** The methods that a [[RowFold]] adds. */
  def rowMethods: String = {
    val appends = appendPortions.map { case (expressions, packed) =>
      appendMethod(", InternalRow row", evaluate(expressions, null, "row"), packed)
    }
    val reads = inPortions(plan.outputs.zipWithIndex)(output => Seq(output._1)).map { portion =>
      val (code, values) = readGroup(portion.map(_._1))
      val stores = portion.lazyZip(values).map { case ((output, ordinal), value) =>
        CodeGenerator.updateColumn("row", output.dataType, ordinal, value, output.nullable)
      }
      method("read", s"$Table table, int group, InternalRow row")((code +: stores).mkString("\n"))
    }
    s"""public void append($Batch batch, InternalRow row) {
       |  ${appends.map(name => s"$name(batch, row);").mkString("\n")}
       |}
       |public void read($Table table, int group, InternalRow row) {
       |  ${reads.map(name => s"$name(table, group, row);").mkString("\n")}
       |}""".stripMargin
  }

  private def startMethod(steps: Seq[FoldPlan.Step]): String = {
    val (code, values) = evaluate(steps.flatMap(_.initialValues), Nil)
    val stores = steps.flatMap(_.buffers).lazyZip(values).map { (buffer, value) =>
      plan.packedBuffers(buffer).replace(ctx, Group, value, None, BufferBytes)
    }
    method("start", s"$Table table, int first") {
      s"""for (int group = first; group < table.size(); group++) {
         |  $LocateGroup
         |  $code
         |  ${stores.mkString("\n")}
         |}""".stripMargin
    }
  }

  private def updateMethod(steps: Seq[FoldPlan.Step]): String = {
    val (own, updates) = (steps.flatMap(_.buffers), steps.flatMap(_.updates))
    val bufferCount = plan.packedBuffers.size
    val isCompact = updates.forall(CompactArithmetic.suits)
    val loaded = (own ++ ordinalsIn(updates)).distinct.map { at =>
      if (at < bufferCount) at -> plan.packedBuffers(at).load(ctx, Group, BufferBytes, isCompact)
      else at -> plan.packedArguments(at - bufferCount).load(ctx, Row, BatchBytes, isCompact)
    }
    val variables = loaded.map { case (at, (_, variable)) => at -> variable }.toMap
    val (code, values) = evaluate(updates, inPlaces(variables))
    val stores = own.lazyZip(values).map { (buffer, value) =>
      plan.packedBuffers(buffer).replace(ctx, Group, value, variables.get(buffer), BufferBytes)
    }
    method("update", s"$Table table, $Batch batch") {
      s"""long[] ${Row.array} = batch.rows;
         |for (int i = 0, count = batch.size(); i < count; i++) {
         |  int group = batch.groups[i];
         |  int ${Row.start} = i * ${plan.rowWords};
         |  $LocateGroup
         |  ${loaded.map { case (_, (load, _)) => load }.mkString("\n")}
         |  $code
         |  ${stores.mkString("\n")}
         |}""".stripMargin
    }
  }

  /**
   * Statements that write a row's keys and arguments at the end of the batch.
   *
   * @param input evaluated already, as far as it is needed
   */
  def appendRow(batch: String, input: Seq[ExprCode]): String = {
    val calls = appendPortions.map { case (expressions, packed) =>
      val columns = expressions.flatMap(_.collect { case column: BoundReference => column })
      val passed = columns.distinctBy(_.ordinal).map { column =>
        val isNull = JavaCode.isNullVariable(ctx.freshName("isNull"))
        column -> ExprCode(isNull, JavaCode.variable(ctx.freshName("column"), column.dataType))
      }
      val variables = inPlaces(passed.map { case (column, it) => column.ordinal -> it }.toMap)
      val parameters = passed.map { case (column, it) =>
        s", boolean ${it.isNull}, ${CodeGenerator.javaType(column.dataType)} ${it.value}"
      }
      val name = appendMethod(parameters.mkString, evaluate(expressions, variables), packed)
      val actual = passed.map { case (column, _) => input(column.ordinal) }
      s"$name($batch${actual.map(it => s", ${it.isNull}, ${it.value}").mkString});"
    }
    calls.mkString("\n")
  }

  private def appendPortions: Seq[(Seq[Expression], Seq[PackedValue])] = {
    val all = (plan.keys ++ plan.arguments).zip(plan.packedKeys ++ plan.packedArguments)
    inPortions(all)(value => Seq(value._1)).map(_.unzip)
  }

  private def appendMethod(parameters: String, evaluated: Evaluated, packed: Seq[PackedValue]) = {
    val (code, values) = evaluated
    val stores = packed.lazyZip(values).map(_.append(ctx, Row, _, BatchBytes))
    method("append", s"$Batch batch$parameters") {
      s"""$code
         |long[] ${Row.array} = batch.rows;
         |int ${Row.start} = batch.end;
         |${stores.mkString("\n")}""".stripMargin
    }
  }

  /** Evaluates some of the plan's outputs for the group `group` of the table `table`. */
  def readGroup(outputs: Seq[Expression]): Evaluated = {
    val firstFields = plan.packedKeys.scanLeft(0)(_ + _.fields.size)
    val loaded = ordinalsIn(outputs).distinct.map { at =>
      val key = at - plan.packedBuffers.size
      if (key < 0) at -> plan.packedBuffers(at).load(ctx, Group, BufferBytes)
      else at -> plan.packedKeys(key).load(ctx, Group, s"table.dictionary(${firstFields(key)})")
    }
    val variables = loaded.map { case (at, (_, variable)) => at -> variable }.toMap
    val (code, values) = evaluate(Unshared.values(outputs), inPlaces(variables))
    (LocateGroup +: loaded.map { case (_, (load, _)) => load } :+ code).mkString("\n") -> values
  }

  /** Evaluates expressions that are bound to the variables, or else to a row, and shares their parts. */
  private def evaluate(
      all: Seq[Expression],
      variables: Seq[ExprCode],
      row: String = null
  ): Evaluated = {
    ctx.INPUT_ROW = row
    ctx.currentVars = variables
    Evaluation.sharingParts(ctx, all)
  }

  private def method(name: String, parameters: String)(body: String): String = {
    val fresh = ctx.freshName(name)
    ctx.addNewFunction(
      fresh,
      s"public void $fresh($parameters) {\n$body\n}",
      inlineToOuterClass = true
    )
  }
}

private object FoldCode {

  /** Statements, and the values that they leave in variables. */
  type Evaluated = (String, Seq[ExprCode])

  val Table: String = classOf[GroupTable].getName
  private val Batch = classOf[RowBatch].getName
  private val BufferBytes = "table.bufferBytes"
  private val BatchBytes = "batch.bytes"
  private val Group = Record("groupPage", "groupStart")
  private val Row = Record("batchRows", "rowStart")
  private val LocateGroup =
    s"long[] ${Group.array} = table.page(group);\nint ${Group.start} = table.start(group);"

  /** The nodes of expressions in one method. A node takes about 30 bytes of code. */
  private val PortionNodes = 80

  /** Moving a value in or out of a record takes about as much code as this many nodes. */
  private val NodesPerValue = 4

  private def inPortions[T](items: Seq[T])(expressionsOf: T => Seq[Expression]): Seq[Seq[T]] = {
    def nodes(item: T) = expressionsOf(item).map(_.map(_ => 1).sum + NodesPerValue).sum
    items.foldLeft(Vector.empty[Vector[T]]) {
      case (full :+ last, item) if (last :+ item).map(nodes).sum <= PortionNodes =>
        full :+ (last :+ item)
      case (portions, item) => portions :+ Vector(item)
    }
  }

  private def ordinalsIn(expressions: Seq[Expression]): Seq[Int] =
    expressions.flatMap(_.collect { case column: BoundReference => column.ordinal })

  private def inPlaces(variables: Map[Int, ExprCode]): Seq[ExprCode] =
    Vector.tabulate(variables.keys.maxOption.fold(0)(_ + 1))(variables.getOrElse(_, null))
}
