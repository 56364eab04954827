package carpool.spark.load

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.parquet.hadoop.metadata.FileMetaData
import org.apache.parquet.schema.LogicalTypeAnnotation.{TimeUnit, TimestampLogicalTypeAnnotation}
import org.apache.parquet.schema.MessageType
import org.apache.spark.sql.execution.datasources.parquet.{
  ParquetColumn,
  ParquetReadSupport,
  ParquetToSparkSchemaConverter
}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._

import carpool.spark.load.Columns.{lower, named}

/**
 * The columns of one Parquet file. Each is converted only when it is asked for, because `--schema`
 * may leave out one that Spark has no type for.
 *
 * @param writtenBySpark the columns as Spark noted them in the footer, if it did
 */
private final case class ParquetColumns(stored: MessageType, writtenBySpark: Option[StructType]) {
  val names: Seq[String] = stored.getFields.asScala.map(_.getName).toSeq

  def column(name: String): Option[StructField] = converted(name).map { case (field, _) =>
    // Only Spark's note tells an interval from an integer.
    val noted = writtenBySpark.flatMap(named(_, name)).filter(c => hasIntervals(c.dataType))
    noted.getOrElse(field)
  }

  /** The paths of a column's `BIGINT` values, and whether each is a time in nanoseconds. */
  def bigints(name: String): Map[String, Boolean] = {
    def within(path: String, column: ParquetColumn): Seq[(String, Boolean)] =
      column.sparkType match {
        case LongType => Seq(path -> isNanoseconds(column))
        case struct: StructType =>
          struct.zip(column.children).flatMap { case (field, child) =>
            within(s"$path.${lower(field.name)}", child)
          }
        case _: MapType =>
          Seq("key", "value").zip(column.children).flatMap { case (part, child) =>
            within(s"$path.$part", child)
          }
        case _ => column.children.flatMap(within(path, _))
      }
    // A job's output has such times as plain numbers, and keeps the note of their unit.
    val noted = writtenBySpark.flatMap(named(_, name)).toSet.flatMap(ParquetSource.nanosecondsOf)
    val found = converted(name).toSeq.flatMap { case (_, column) => within(lower(name), column) }
    found.map { case (path, isTime) => path -> (isTime || noted(path)) }.toMap
  }

  private def converted(name: String): Option[(StructField, ParquetColumn)] =
    stored.getFields.asScala.find(_.getName.equalsIgnoreCase(name)).map { field =>
      val alone = new ParquetToSparkSchemaConverter(SQLConf.get)
        .convertParquetColumn(new MessageType(stored.getName, field))
      alone.sparkType.asInstanceOf[StructType].head -> alone.children.head
    }

  private def isNanoseconds(column: ParquetColumn) =
    column.descriptor.map(_.getPrimitiveType.getLogicalTypeAnnotation).exists {
      case time: TimestampLogicalTypeAnnotation => time.getUnit == TimeUnit.NANOS
      case _ => false
    }

  private def hasIntervals(kind: DataType): Boolean = kind match {
    case _: DayTimeIntervalType | _: YearMonthIntervalType => true
    case struct: StructType => struct.exists(field => hasIntervals(field.dataType))
    case array: ArrayType => hasIntervals(array.elementType)
    case map: MapType => hasIntervals(map.keyType) || hasIntervals(map.valueType)
    case _ => false
  }
}

private object ParquetColumns {
  def of(footer: FileMetaData): ParquetColumns = {
    val note = Option(footer.getKeyValueMetaData.get(ParquetReadSupport.SPARK_METADATA_KEY))
    val noted = note.flatMap(json => Try(DataType.fromJson(json).asInstanceOf[StructType]).toOption)
    ParquetColumns(footer.getSchema, noted)
  }
}
