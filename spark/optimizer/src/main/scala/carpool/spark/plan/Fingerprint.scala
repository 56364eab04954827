package carpool.spark.plan

import java.io.{IOException, ObjectOutputStream, OutputStream}
import java.nio.ByteBuffer
import java.security.{DigestOutputStream, MessageDigest}
import java.util.{HexFormat, UUID}

import scala.collection.mutable
import scala.reflect.ClassTag

import carpool.spark.common.Identified
import org.apache.spark.QueryContext
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.objects.LambdaVariable
import org.apache.spark.sql.catalyst.util.{ArrayData, MapData}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String
import org.apache.spark.util.AccumulatorV2

/** Names what a physical plan computes, so that its output can be found again and reused. */
object Fingerprint {

  /**
   * A SHA-256 in hex. It is the same in any JVM for plans that differ only in expression ids and
   * column names, and differs for all others. A plan with a part that cannot be identified, such
   * as a leaf that is not [[Identified]], gets a new random fingerprint on every call.
   *
   * @param extra
   *   whatever else shapes the output: expressions or a partitioning over `plan.output`, and
   *   strings. Settings and the version of the code, a UDF's included, are not in the plan.
   * @param renamed
   *   gives some leaves another identity than their own
   */
  def of(
      plan: SparkPlan,
      extra: Seq[Any],
      renamed: PartialFunction[Identified, String] = PartialFunction.empty
  ): String = {
    val walk = new PlanWalk(mutable.Map.empty, leaf => renamed.lift(leaf).getOrElse(leaf.identity))
    walk.add(plan)
    walk.add(extra)
    walk.finish()
  }
}

/**
 * Feeds values to a digest. Each starts with its kind, and each of variable size with that size, so
 * different values never give the same bytes.
 *
 * @param numbers
 *   the ids met so far, numbered in the order of meeting
 */
private[plan] final class PlanWalk(
    numbers: mutable.Map[Any, Int],
    identity: Identified => String = _.identity
) {
  private val digest = MessageDigest.getInstance("SHA-256")

  def finish(): String = HexFormat.of().formatHex(digest.digest())

  def add(value: Any): Unit = value match {
    case null => text("null")
    case plan: SparkPlan => addPlan(plan)
    case expression: Expression => addExpression(expression)
    case named: Identified => node("identified", identity(named))
    case dataType: DataType => addType(dataType)
    case id: ExprId => node("id", numbers.getOrElseUpdate(id, numbers.size))
    case _: QueryContext => text("a place in the query's text, for error messages")
    case set: collection.Set[_] => unordered(set)(_.add(_))
    case map: collection.Map[_, _] => unordered(map)(_.add(_))
    case bytes: Array[Byte] => text("bytes"); sized(bytes)
    case array: Array[_] => add(array.toSeq)
    case items: Seq[_] => node("sequence", items: _*)
    case string: String => text("string"); text(string)
    case string: UTF8String => node("utf8", string.getBytes)
    case number: Double => node("double", java.lang.Double.doubleToRawLongBits(number))
    case number: Float => node("float", java.lang.Float.floatToRawIntBits(number))
    case number: Decimal => node("decimal", number.toJavaBigDecimal.toString)
    case _: Boolean | _: Byte | _: Short | _: Char | _: Int | _: Long | _: Enumeration#Value =>
      text(value.getClass.getName); text(value.toString)
    case javaClass: Class[_] => node("class", javaClass.getName)
    case tag: ClassTag[_] => node("class tag", tag.runtimeClass)
    case metadata: Metadata => node("metadata", metadata.json)
    case product: Product if PlanWalk.isPlainData.get(product.getClass) => addFields(product)
    case other => addSerialised(other)
  }

  private def addPlan(plan: SparkPlan): Unit = plan match {
    case leaf: Identified => node("identified", identity(leaf), leaf.output)
    case LocalTableScanExec(output, rows, None) =>
      val slices = plan.conf.getConf(SQLConf.LEAF_NODE_DEFAULT_PARALLELISM)
      node(
        "rows",
        output,
        rows.size,
        slices.getOrElse(plan.session.sparkContext.defaultParallelism)
      )
      rows.foreach(addRow(_, output.map(_.dataType)))
    case range: RangeExec =>
      node("range", range.start, range.end, range.step, range.numSlices, range.output)
    case _: OneRowRelationExec | _: EmptyRelationExec => node(plan.getClass.getName, plan.output)
    case ReusedSubqueryExec(subquery) => add(subquery)
    // The names of subqueries contain expression ids.
    case SubqueryExec(_, child, maxRows) => node("subquery", child, maxRows)
    case SubqueryBroadcastExec(_, indices, keys, child) => node("keys", child, indices, keys)
    case _ if plan.children.isEmpty => unidentified()
    case _ => addFields(plan)
  }

  private def addExpression(expression: Expression): Unit = expression match {
    case column: AttributeReference =>
      node("column", column.exprId, column.dataType, column.nullable)
    case alias: Alias => node("alias", alias.child, alias.exprId)
    case variable: NamedLambdaVariable =>
      node("variable", variable.exprId, variable.dataType, variable.nullable)
    case variable: LambdaVariable =>
      val number = numbers.getOrElseUpdate(variable.id, numbers.size)
      node("loop variable", number, variable.dataType, variable.nullable)
    case Literal(value, dataType) => node("literal", dataType); addTyped(value, dataType)
    case InSet(child, values) =>
      node("in set", child)
      unordered(values)(_.addTyped(_, child.dataType))
    // Its other fields hold the subquery's result, once it has run.
    case in: InSubqueryExec => node("in subquery", in.child, in.plan, in.isDynamicPruning)
    case _ => addFields(expression)
  }

  private def addType(dataType: DataType): Unit = dataType match {
    case _: StructType | _: ArrayType | _: MapType | _: ObjectType =>
      addFields(dataType.asInstanceOf[Product])
    case _: UserDefinedType[_] => addSerialised(dataType)
    case string: StringType => node("string type", string.typeName, string.collationId)
    case _ => node("type", dataType.json)
  }

  /** Nested values have several representations, which only their type can read alike. */
  private def addTyped(value: Any, dataType: DataType): Unit = (value, dataType) match {
    case (row: InternalRow, struct: StructType) => addRow(row, struct.map(_.dataType))
    case (array: ArrayData, ArrayType(element, _)) =>
      node("array", array.numElements())
      array.foreach(element, (_, item) => addTyped(item, element))
    case (map: MapData, MapType(keyType, valueType, _)) =>
      addTyped(map.keyArray(), ArrayType(keyType))
      addTyped(map.valueArray(), ArrayType(valueType))
    case _ => add(value)
  }

  private def addRow(row: InternalRow, types: Seq[DataType]): Unit = {
    text("row")
    row.toSeq(types).lazyZip(types).foreach(addTyped)
  }

  private def addFields(product: Product): Unit =
    if (PlanWalk.isPlainData.get(product.getClass)) {
      node(product.getClass.getName, product.productIterator.toSeq: _*)
    } else unidentified()

  /** Closures and other objects: what executors see of them is their serialised form. */
  private def addSerialised(value: Any): Unit = {
    val bytes = MessageDigest.getInstance("SHA-256")
    val sink = new DigestOutputStream(OutputStream.nullOutputStream(), bytes)
    val out = new ObjectOutputStream(sink) {
      enableReplaceObject(true)
      override def replaceObject(part: AnyRef): AnyRef = part match {
        // These travel as a number, which means something else in the next application.
        case _: Broadcast[_] | _: RDD[_] | _: AccumulatorV2[_, _] => unidentified(); null
        case _ => part
      }
    }
    try {
      out.writeObject(value)
      out.flush()
      node("serialised", bytes.digest())
    } catch { case _: IOException => unidentified() }
  }

  private def unordered[T](items: Iterable[T])(addItem: (PlanWalk, T) => Unit): Unit = {
    val digests = items.toSeq.map { item =>
      val walk = new PlanWalk(numbers, identity)
      addItem(walk, item)
      walk.finish()
    }
    node("unordered", digests.sorted)
  }

  private def unidentified(): Unit = node("unidentified", UUID.randomUUID().toString)

  private def node(kind: String, parts: Any*): Unit = {
    text(kind)
    size(parts.size)
    parts.foreach(add)
  }

  /** By its chars: an encoder would turn all unpaired surrogates into the same byte. */
  private def text(string: String): Unit = {
    val chars = ByteBuffer.allocate(string.length * Character.BYTES)
    chars.asCharBuffer().put(string)
    sized(chars.array())
  }

  private def sized(bytes: Array[Byte]): Unit = {
    size(bytes.length)
    digest.update(bytes)
  }

  private def size(count: Int): Unit =
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(count).array())
}

private[plan] object PlanWalk {
  private val TrustedPackages = Seq("org.apache.spark.", "scala.", "carpool.")

  /**
   * Whether a product's elements say all there is to say about it. They don't for a case class with
   * a second parameter list, and nothing is known of a user's class.
   */
  val isPlainData: ClassValue[Boolean] = new ClassValue[Boolean] {
    override def computeValue(product: Class[_]): Boolean = {
      val methods = product.getMethods
      val elements = methods.count(_.getName.startsWith("copy$default$"))
      TrustedPackages.exists(product.getName.startsWith) &&
      !methods.exists(method => method.getName == "copy" && method.getParameterCount > elements)
    }
  }
}
