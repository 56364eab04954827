package carpool.spark.load.format

import java.io.CharConversionException

import scala.collection.mutable
import scala.util.{Try, Using}

import carpool.spark.load.source.MarkedJsonFormat
import com.fasterxml.jackson.core.{JacksonException, JsonParser}
import com.fasterxml.jackson.core.JsonToken._
import org.apache.spark.sql.catalyst.json.JSONOptions
import org.apache.spark.sql.types._

/**
 * Walks over JSON records beside the columns that they are to be read with, and finds what Spark's
 * parser would drop or change without an error. It is not thread-safe.
 *
 * @param folderColumns these may be keys of a record too
 */
private[load] final class JsonRecords(
    columns: StructType,
    folderColumns: StructType,
    options: JSONOptions,
    exact: ExactValues
) {
  import JsonRecords._

  private val root = new Node(Nil, columns)
  private var found = List.empty[Finding]
  private val reported = mutable.Set.empty[(Class[_], Seq[String])]

  /** Spark copies a number's own digits into a string only from a line of UTF-8. */
  private val copiesDigits = options.encoding.isEmpty && !options.multiLine &&
    !options.parameters.contains(MarkedJsonFormat.Key)
  private val asDouble = new ExactValues(Map.empty, isChosen = false)

  /** The keys that name a column of the folders, as they are spelt. */
  val folderKeys: mutable.Set[String] = mutable.Set.empty

  /** The paths of the fields that some record has had. */
  def seenFields: Set[Seq[String]] = root.seen.toSet

  /**
   * What is newly wrong with one record, or with `multiLine` one file, each with the parser's line. A
   * malformed record has no findings, since the mode says what becomes of it. The parser is closed.
   */
  def check(parser: JsonParser): Seq[Finding] = Using.resource(parser) { _ =>
    found = Nil
    try {
      if (parser.nextToken() == null || options.singleVariantColumn.nonEmpty) parser.skipChildren()
      else if (parser.currentToken != START_ARRAY) value(parser, root)
      else while (parser.nextToken() != END_ARRAY) value(parser, root)
      // Spark takes the first value and ignores the rest.
      if (Try(parser.nextToken() != null).getOrElse(true)) add(parser, Rest)
      found.reverse
    } catch {
      case _: JacksonException | _: CharConversionException =>
        reported --= found.map(_.fault.kind)
        Nil
    }
  }

  private def value(parser: JsonParser, node: Node): Unit = (parser.currentToken, node.kind) match {
    case (START_OBJECT, _: StructType) => fields(parser, node)
    case (START_OBJECT, _: MapType) =>
      while (parser.nextToken() == FIELD_NAME) {
        checkCharacters(parser, node)
        parser.nextToken()
        value(parser, node.element)
      }
    case (START_ARRAY, _: ArrayType) =>
      while (parser.nextToken() != END_ARRAY) value(parser, node.element)
    case (VALUE_STRING, _: StringType) => checkCharacters(parser, node)
    case (_, _: VariantType) => tokens(parser)(checkCharacters(parser, node))
    case (_, _: StringType) if !copiesDigits => tokens(parser)(copied(parser, node))
    case (_, _: StringType) => parser.skipChildren()
    case (VALUE_STRING, kind) =>
      if (exact.changes(parser.getText, kind)) add(parser, Changed(node.path, parser.getText, kind))
    case (VALUE_NUMBER_INT | VALUE_NUMBER_FLOAT, kind) =>
      if (exact.changesNumber(parser.getText, kind))
        add(parser, Changed(node.path, parser.getText, kind))
    case _ => parser.skipChildren()
  }

  private def fields(parser: JsonParser, node: Node): Unit = {
    node.visits += 1
    while (parser.nextToken() == FIELD_NAME) {
      val key = parser.currentName
      parser.nextToken()
      val field = node.fields.get(key)
      if (field != null) {
        if (field.lastVisit == node.visits) add(parser, Repeated(field.path))
        field.lastVisit = node.visits
      }
      if ((node eq root) && Columns.named(folderColumns, key).nonEmpty) {
        folderKeys += key
        parser.skipChildren()
      } else if (field != null) value(parser, field)
      else if (hasValue(parser)) add(parser, Unknown(node.path :+ key, node.spelling(key)))
    }
  }

  private def checkCharacters(parser: JsonParser, node: Node): Unit =
    if (parser.currentToken == VALUE_STRING || parser.currentToken == FIELD_NAME) {
      val text = parser.getText
      def isHalf(point: Int) = Character.getType(point) == Character.SURROGATE
      if (text.exists(_.isSurrogate) && text.codePoints.anyMatch(isHalf(_)))
        add(parser, HalfCharacter(node.path))
    }

  private def copied(parser: JsonParser, node: Node): Unit =
    if (
      parser.currentToken == VALUE_NUMBER_FLOAT && asDouble.changesNumber(
        parser.getText,
        DoubleType
      )
    )
      add(parser, Changed(node.path, parser.getText, node.kind))

  /** Whether the current value holds anything but nulls. It is consumed. */
  private def hasValue(parser: JsonParser): Boolean = {
    var isFound = false
    tokens(parser) {
      val token = parser.currentToken
      val isDropped = options.dropFieldIfAllNull && token == VALUE_STRING && parser.getText.isEmpty
      isFound ||= token.isScalarValue && token != VALUE_NULL && !isDropped
    }
    isFound
  }

  /** Runs `visit` at each token of the current value. */
  private def tokens(parser: JsonParser)(visit: => Unit): Unit = {
    var depth = 0
    do {
      if (depth > 0) parser.nextToken()
      visit
      if (parser.currentToken.isStructStart) depth += 1
      else if (parser.currentToken.isStructEnd) depth -= 1
    } while (depth > 0)
  }

  /** Every record may have the same fault, and the first finding of it is enough. */
  private def add(parser: JsonParser, fault: Fault): Unit =
    if (reported.add(fault.kind))
      found ::= Finding(fault, parser.currentLocation.getLineNr.toLong)
}

private[load] object JsonRecords {
  sealed trait Fault {

    /** The names from the column down to the field. Arrays and maps add none. */
    def path: Seq[String]

    def kind: (Class[_], Seq[String]) = (getClass, path)
  }

  /** There is more after the record. */
  case object Rest extends Fault {
    def path: Seq[String] = Nil
  }

  /** An object has a key twice, of which Spark keeps the last. */
  final case class Repeated(path: Seq[String]) extends Fault

  /** @param spelling of the field that differs from this key only in case, if there is one */
  final case class Unknown(path: Seq[String], spelling: Option[String]) extends Fault

  /** An escape names a surrogate that has no partner. UTF-8 cannot hold that, and Spark writes `?`. */
  final case class HalfCharacter(path: Seq[String]) extends Fault

  final case class Changed(path: Seq[String], text: String, by: DataType) extends Fault

  final case class Finding(fault: Fault, line: Long)

  /** The paths of all the fields of these columns. */
  def fieldsOf(columns: StructType): Seq[Seq[String]] = new Node(Nil, columns).all.map(_.path)

  private final class Node(val path: Seq[String], val kind: DataType) {
    val fields = new java.util.HashMap[String, Node]

    val element: Node = kind match {
      case array: ArrayType => new Node(path, array.elementType)
      case map: MapType => new Node(path, map.valueType)
      case _ => null
    }

    private val children = kind match {
      case struct: StructType => struct.map(field => new Node(path :+ field.name, field.dataType))
      case _ => Nil
    }
    children.foreach(child => fields.put(child.path.last, child))

    /** How many objects this node has had, and in which of its parent's it was last. */
    var visits, lastVisit = 0L

    def spelling(key: String): Option[String] =
      children.map(_.path.last).find(_.equalsIgnoreCase(key))

    def all: Seq[Node] = children ++ (children ++ Option(element)).flatMap(_.all)

    def seen: Seq[Seq[String]] = all.filter(_.lastVisit > 0).map(_.path)
  }
}
