package carpool.spark.load.format

import java.nio.{ByteBuffer, ByteOrder}
import java.time.{Duration, LocalTime}
import java.time.format.DateTimeFormatter
import java.time.temporal.ChronoUnit
import java.util.UUID

import scala.jdk.CollectionConverters._

import org.apache.parquet.schema.{MessageType, PrimitiveType, Type}
import org.apache.parquet.schema.LogicalTypeAnnotation._
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.util.{ArrayBasedMapData, ArrayData, GenericArrayData, MapData}
import org.apache.spark.sql.execution.datasources.parquet.ParquetColumn
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String

/**
 * Spark has no type for Parquet's `UUID`, `TIME` and `INTERVAL`. It reads their bytes or numbers,
 * and this makes strings of them, at any depth. Each `ParquetColumn` is that of a
 * [[ParquetAsText.plain]] field.
 *
 * @param valueless the paths of the leaves that have nothing but nulls
 */
private[load] final class ParquetAsText(stored: MessageType, valueless: Set[Seq[String]]) {
  import ParquetAsText._

  private val printers = stored.getColumns.asScala
    .flatMap(leaf => printerOf(leaf.getPrimitiveType).map(leaf.getPath.toSeq -> _))
    .toMap

  def isNeeded: Boolean = printers.nonEmpty

  /** The column's type in a table. */
  def typeOf(column: ParquetColumn): DataType = (column.sparkType, column.children) match {
    case (kind, _) if !hasText(column) => kind
    case (struct: StructType, inside) =>
      StructType(struct.zip(inside).map { case (f, child) => f.copy(dataType = typeOf(child)) })
    case (array: ArrayType, Seq(element)) => array.copy(elementType = typeOf(element))
    case (map: MapType, Seq(key, value)) =>
      map.copy(keyType = typeOf(key), valueType = typeOf(value))
    case _ => StringType
  }

  /** None if the column has no such type. */
  def conversion(column: ParquetColumn, wanted: DataType): Option[ExactConversion] =
    Option.when(hasText(column)) {
      val step = stepOf(column, wanted)
      new ExactConversion(step.from) {
        def apply(row: InternalRow, place: Int, name: String): Any = step(row.get(place, from))
      }
    }

  private def hasText(column: ParquetColumn): Boolean =
    pathOf(column).exists(printers.contains) || column.children.exists(hasText)

  private def stepOf(column: ParquetColumn, wanted: DataType): Step =
    (column.sparkType, column.children, wanted) match {
      case (own: StructType, children, struct: StructType) =>
        val steps = struct.map { field =>
          val place = own.indexWhere(_.name.equalsIgnoreCase(field.name))
          if (place < 0) Step(field.dataType, identity) else stepOf(children(place), field.dataType)
        }
        val from = StructType(
          struct.zip(steps).map { case (f, step) => StructField(f.name, step.from) }
        )
        Step(
          from,
          row =>
            InternalRow.fromSeq(
              row
                .asInstanceOf[InternalRow]
                .toSeq(from)
                .lazyZip(steps)
                .map((value, step) => step(value))
            )
        )
      case (_: ArrayType, Seq(element), array: ArrayType) =>
        val step = stepOf(element, array.elementType)
        Step(ArrayType(step.from), values => step.each(values.asInstanceOf[ArrayData]))
      case (_: MapType, Seq(key, value), map: MapType) =>
        val (keys, values) = (stepOf(key, map.keyType), stepOf(value, map.valueType))
        def convert(all: MapData) =
          new ArrayBasedMapData(keys.each(all.keyArray()), values.each(all.valueArray()))
        Step(MapType(keys.from, values.from), all => convert(all.asInstanceOf[MapData]))
      // A null is the same in any type.
      case (own, _, _) if pathOf(column).exists(valueless) => Step(own, identity)
      case (own, _, _: StringType) if pathOf(column).exists(printers.contains) =>
        Step(own, printers(pathOf(column).get).andThen(UTF8String.fromString))
      case _ => Step(wanted, identity)
    }

  private def pathOf(column: ParquetColumn) = column.descriptor.map(_.getPath.toSeq)
}

private[load] object ParquetAsText {

  /** @param from the type that Spark reads the values as */
  private final case class Step(from: DataType, convert: Any => Any) {
    def apply(value: Any): Any = if (value == null) null else convert(value)

    def each(values: ArrayData): ArrayData = new GenericArrayData(
      Array.tabulate[Any](values.numElements()) { i =>
        if (values.isNullAt(i)) null else convert(values.get(i, from))
      }
    )
  }

  /** The field without the annotations that Spark would refuse. */
  def plain(field: Type): Type =
    if (!field.isPrimitive)
      field.asGroupType.withNewFields(field.asGroupType.getFields.asScala.map(plain).asJava)
    else if (printerOf(field.asPrimitiveType).isEmpty) field
    else {
      val leaf = field.asPrimitiveType
      new PrimitiveType(
        leaf.getRepetition,
        leaf.getPrimitiveTypeName,
        leaf.getTypeLength,
        leaf.getName
      )
    }

  private def printerOf(leaf: PrimitiveType): Option[Any => String] =
    Option(leaf.getLogicalTypeAnnotation).collect {
      case _: UUIDLogicalTypeAnnotation => value => uuid(bytesOf(value))
      case _: IntervalLogicalTypeAnnotation => value => interval(bytesOf(value))
      case kind: TimeLogicalTypeAnnotation =>
        val unit = ChronoUnit.valueOf(kind.getUnit.name)
        value => time(Duration.of(value.asInstanceOf[Number].longValue, unit))
    }

  private def bytesOf(value: Any) = ByteBuffer.wrap(value.asInstanceOf[Array[Byte]])

  private def uuid(bytes: ByteBuffer) = new UUID(bytes.getLong(), bytes.getLong()).toString

  /** In ISO 8601, as in `P14M3DT4.5S`. Parquet has months, days and milliseconds. */
  private def interval(bytes: ByteBuffer) = {
    def next() = Integer.toUnsignedLong(bytes.order(ByteOrder.LITTLE_ENDIAN).getInt())
    val (months, days) = (next(), next())
    val seconds = java.math.BigDecimal.valueOf(next(), 3).stripTrailingZeros.toPlainString
    s"P${months}M${days}DT${seconds}S"
  }

  /** DuckDB and PostgreSQL allow the end of the day as well. */
  private def time(sinceMidnight: Duration) =
    if (sinceMidnight == Duration.ofDays(1)) "24:00:00"
    else DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(sinceMidnight.toNanos))
}
