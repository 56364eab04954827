package carpool.spark.aggregate

import carpool.spark.aggregate.PackedValue.Record
import carpool.spark.decimal.{DecimalWords, WordCode}
import carpool.spark.decimal.DecimalWords.{isWide, Words}
import carpool.spark.expression.{Evaluation, Unshared}
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Expression}
import org.apache.spark.sql.catalyst.expressions.codegen._
import org.apache.spark.sql.catalyst.expressions.codegen.Block._
import org.apache.spark.sql.types.DecimalType

/**
 * Generates the code of a [[FoldPlan]]. Each method handles only a few values, because the JVM does
 * not compile a method of over 8,000 bytes.
 */
private final class FoldCode(ctx: CodegenContext, plan: FoldPlan) {
  import FoldCode._

  /** The methods of a [[Fold]]. */
  def foldMethods: String = {
    val starts = inPortions(plan.steps)(_.initialValues).map(startMethod)
    val (inWords, others) = plan.steps.partition(_.isInWords)
    val updates = inPortions(others)(_.updates).map(steps => updateMethod(update(steps))) ++
      inPortions(inWords, WordPortionNodes)(_.updates).map(steps =>
        updateMethod(updateInWords(steps))
      )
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
      method("append", s"$Batch batch, InternalRow row")(
        append(evaluate(expressions, null, "row"), packed)
      )
    } ++ wordPortions.map { case (expressions, packed) =>
      val columns = columnsIn(expressions)
      val (reads, values) = evaluate(columns, null, "row")
      val variables = columns.map(_.ordinal).zip(values).toMap
      method("append", s"$Batch batch, InternalRow row") {
        s"$reads\n${appendInWords(expressions, packed, variables, Map.empty)}"
      }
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

  private def updateMethod(ofOneRow: String): String =
    method("update", s"$Table table, $Batch batch") {
      s"""long[] ${Row.array} = batch.rows;
         |for (int i = 0, count = batch.size(); i < count; i++) {
         |  int group = batch.groups[i];
         |  int ${Row.start} = i * ${plan.rowWords};
         |  $LocateGroup
         |  $ofOneRow
         |}""".stripMargin
    }

  /** Where a buffer or an argument lies during an update, and the store of its bytes. */
  private def placeOf(ordinal: Int): (PackedValue, Record, String) =
    if (ordinal < plan.packedBuffers.size) (plan.packedBuffers(ordinal), Group, BufferBytes)
    else (plan.packedArguments(ordinal - plan.packedBuffers.size), Row, BatchBytes)

  private def load(ordinals: Seq[Int]): (String, Map[Int, ExprCode]) = {
    val (statements, variables) = ordinals.map { at =>
      val (packed, record, store) = placeOf(at)
      packed.load(ctx, record, store)
    }.unzip
    statements.mkString("\n") -> ordinals.zip(variables).toMap
  }

  private def replace(buffer: Int, value: ExprCode, old: Map[Int, ExprCode]) =
    plan.packedBuffers(buffer).replace(ctx, Group, value, old.get(buffer), BufferBytes)

  private def update(steps: Seq[FoldPlan.Step]): String = {
    val (own, updates) = (steps.flatMap(_.buffers), steps.flatMap(_.updates))
    val (loads, variables) = load((own ++ ordinalsIn(updates)).distinct)
    val (code, values) = evaluate(updates, inPlaces(variables))
    (loads +: code +: own.lazyZip(values).map(replace(_, _, variables))).mkString("\n")
  }

  private def updateInWords(steps: Seq[FoldPlan.Step]): String = {
    val (own, updates) = (steps.flatMap(_.buffers), steps.flatMap(_.updates))
    def wordsOf(at: Int) = placeOf(at) match { case (packed, record, _) => packed.words(record) }
    val (wide, others) =
      (own ++ ordinalsIn(updates)).distinct.partition(at => isWide(placeOf(at)._1.dataType))
    val (loads, variables) = load(others)
    val flags = wide.map(at => at -> nullFlag(wordsOf(at)))
    val words = new WordCode(ctx, IsExact, wordsOf, inPlaces(variables ++ flags))
    val (code, stores) = own
      .lazyZip(updates)
      .map {
        case (buffer, value) if wide.contains(buffer) =>
          inWords(words, value, plan.packedBuffers(buffer), Group)
        case (buffer, value) =>
          val result = words.bySpark(value)
          result.code.toString -> replace(buffer, result, variables)
      }
      .unzip
    val parameters = s"$Table table, $Batch batch, int group, int ${Row.start}"
    val bySpark = method("updateOne", parameters) {
      s"long[] ${Row.array} = batch.rows;\n$LocateGroup\n${update(steps)}"
    }
    s"$loads\n${ifExact(code, stores, s"$bySpark(table, batch, group, ${Row.start});")}"
  }

  /** The statements that work a wide decimal out, and those that store it. */
  private def inWords(words: WordCode, value: Expression, packed: PackedValue, record: Record) = {
    val (code, result) = words.evaluate(value)
    val check = if (packed.nullable) "" else s"$IsExact &= !${result.isNull};"
    s"$code\n$check" -> packed.setWords(record, result)
  }

  /** Statements that write a row's keys and arguments at the end of the batch. */
  def appendRow(batch: String, input: Seq[ExprCode]): String = {
    val offers = input.map(DecimalWords.offeredBy)
    val asObjects = ordinalsIn(appendPortions.flatMap(_._1)).toSet
    val evaluation =
      input.indices.filter(at => offers(at).isEmpty || asObjects(at)).map(input(_).code)

    def call(expressions: Seq[Expression], offered: Int => Option[DecimalWords])(
        body: (Map[Int, ExprCode], Map[Int, DecimalWords]) => String
    ) = {
      val passed = columnsIn(expressions).map { column =>
        column.ordinal -> offered(column.ordinal)
          .fold[Passed](pass(column, input(column.ordinal)))(pass)
      }
      val (objects, words) = passed.partitionMap { case (at, it) =>
        it.value.left.map(at -> _).map(at -> _)
      }
      val code = body(objects.toMap, words.toMap)
      val (parameters, arguments) = ((s"$Batch batch" -> batch) +: passed.flatMap(_._2.parts)).unzip
      if (parameters.size <= MaxParameters)
        s"${method("append", parameters.mkString(", "))(code)}(${arguments.mkString(", ")});"
      else
        (parameters.lazyZip(arguments).map((it, value) => s"$it = $value;") :+ code)
          .mkString("{\n", "\n", "\n}")
    }
    val calls = appendPortions.map { case (expressions, packed) =>
      call(expressions, _ => None)((objects, _) =>
        append(evaluate(expressions, inPlaces(objects)), packed)
      )
    } ++ wordPortions.map { case (expressions, packed) =>
      call(expressions, offers)(appendInWords(expressions, packed, _, _))
    }
    (evaluation ++ calls).mkString("\n")
  }

  private def pass(column: BoundReference, actual: ExprCode): Passed = {
    val isNull = JavaCode.isNullVariable(ctx.freshName("isNull"))
    val value = JavaCode.variable(ctx.freshName("column"), column.dataType)
    val parts = Seq(
      s"boolean $isNull" -> s"${actual.isNull}",
      s"${CodeGenerator.javaType(column.dataType)} $value" -> s"${actual.value}"
    )
    Passed(parts, Left(ExprCode(isNull, value)))
  }

  private def pass(actual: DecimalWords): Passed = {
    val own = DecimalWords(ctx.freshName("isNull"), ctx.freshName("high"), ctx.freshName("low"))
    val words = Seq(own.high -> actual.high, own.low -> actual.low).map { case (name, word) =>
      s"long $name" -> s"${actual.isNull} ? 0L : $word"
    }
    Passed((s"boolean ${own.isNull}" -> actual.isNull) +: words, Right(own))
  }

  private val (wordPortions, appendPortions) = {
    val (inWords, others) = plan.arguments.zip(plan.packedArguments).partition { case (value, _) =>
      FoldPlan.suitsWords(value)
    }
    def portions(all: Seq[(Expression, PackedValue)], nodes: Int) =
      inPortions(all, nodes)(value => Seq(value._1)).map(_.unzip)
    portions(inWords, WordPortionNodes) ->
      portions(plan.keys.zip(plan.packedKeys) ++ others, PortionNodes)
  }

  private def append(evaluated: Evaluated, packed: Seq[PackedValue]): String = {
    val (code, values) = evaluated
    val stores = packed.lazyZip(values).map(_.append(ctx, Row, _, BatchBytes))
    s"$code\n$LocateRow\n${stores.mkString("\n")}"
  }

  /** Each column is among the objects or among those that were offered as words. */
  private def appendInWords(
      arguments: Seq[Expression],
      packed: Seq[PackedValue],
      objects: Map[Int, ExprCode],
      offered: Map[Int, DecimalWords]
  ): String = {
    val types = columnsIn(arguments).collect { case BoundReference(at, it: DecimalType, _) =>
      at -> it
    }.toMap
    def wordsOf(at: Int) = offered.getOrElse(at, DecimalWords.ofObject(objects(at), types(at)))
    val words =
      new WordCode(ctx, IsExact, wordsOf, inPlaces(objects ++ offered.view.mapValues(nullFlag)))
    val (code, stores) = arguments.lazyZip(packed).map(inWords(words, _, _, Row)).unzip
    val made = offered.map { case (at, it) =>
      val value = JavaCode.variable(ctx.freshName("column"), types(at))
      val make =
        s"$Words.toDecimal(${it.high}, ${it.low}, ${types(at).precision}, ${types(at).scale})"
      // Spark may move a common part to a method, and passes only variables to that.
      val isNull = JavaCode.isNullVariable(ctx.freshName("isNull"))
      s"boolean $isNull = ${it.isNull};\nDecimal $value = $isNull ? null : $make;" ->
        (at -> ExprCode(isNull, value))
    }
    val bySpark = append(evaluate(arguments, inPlaces(objects ++ made.values)), packed)
    ifExact(code, LocateRow +: stores, (made.keys.toSeq :+ bySpark).mkString("\n"))
  }

  /** Reads the buffers and keys of a partial aggregate's group. Wide buffers are left to their consumer. */
  def offerGroup: Evaluated = {
    val (wide, others) = plan.outputs.partitionMap {
      case BoundReference(at, dataType, _) if at < plan.packedBuffers.size && isWide(dataType) =>
        Left(at)
      case other => Right(other)
    }
    val (read, values) = readGroup(others)
    val offers = wide.map { at =>
      val (load, variable) = plan.packedBuffers(at).load(ctx, Group, BufferBytes)
      at -> DecimalWords.offer(
        variable.copy(code = code"$load"),
        plan.packedBuffers(at).words(Group)
      )
    }.toMap
    val loaded = values.iterator
    read -> plan.outputs.map(output =>
      offers.getOrElse(ordinalsIn(Seq(output)).head, loaded.next())
    )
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
  private val IsExact = "isExact"
  private val LocateRow = s"long[] ${Row.array} = batch.rows;\nint ${Row.start} = batch.end;"
  private val LocateGroup =
    s"long[] ${Group.array} = table.page(group);\nint ${Group.start} = table.start(group);"

  /** The nodes of expressions in one method. A node takes about 30 bytes of code. */
  private val PortionNodes = 80

  /** A node in words takes about twice that, and may have Spark's code beside it. */
  private val WordPortionNodes = 30

  /** Moving a value in or out of a record takes about as much code as this many nodes. */
  private val NodesPerValue = 4

  private def inPortions[T](items: Seq[T], maxNodes: Int = PortionNodes)(
      expressionsOf: T => Seq[Expression]
  ): Seq[Seq[T]] = {
    def nodes(item: T) = expressionsOf(item).map(_.map(_ => 1).sum + NodesPerValue).sum
    items.foldLeft(Vector.empty[Vector[T]]) {
      case (full :+ last, item) if (last :+ item).map(nodes).sum <= maxNodes =>
        full :+ (last :+ item)
      case (portions, item) => portions :+ Vector(item)
    }
  }

  /** The JVM allows a method 255 words of parameters, and a long takes two. */
  private val MaxParameters = 127

  /** How a column reaches a method: each of its parameters with the argument, and its variables there. */
  private final case class Passed(
      parts: Seq[(String, String)],
      value: Either[ExprCode, DecimalWords]
  )

  private def ifExact(code: Seq[String], stores: Seq[String], otherwise: String) =
    s"""boolean $IsExact = true;
       |${code.mkString("\n")}
       |if ($IsExact) {
       |  ${stores.mkString("\n")}
       |} else {
       |  $otherwise
       |}""".stripMargin

  /** For Spark's code, which asks only whether it is null. */
  private def nullFlag(words: DecimalWords) =
    ExprCode(
      JavaCode.isNullExpression(words.isNull),
      JavaCode.literal("null", DecimalType.SYSTEM_DEFAULT)
    )

  private def columnsIn(expressions: Seq[Expression]): Seq[BoundReference] =
    expressions.flatMap(_.collect { case column: BoundReference => column }).distinctBy(_.ordinal)

  private def ordinalsIn(expressions: Seq[Expression]): Seq[Int] =
    columnsIn(expressions).map(_.ordinal)

  private def inPlaces(variables: Map[Int, ExprCode]): Seq[ExprCode] =
    Vector.tabulate(variables.keys.maxOption.fold(0)(_ + 1))(variables.getOrElse(_, null))
}
