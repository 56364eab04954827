package carpool.spark.load.format

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.parquet.column.ColumnDescriptor
import org.apache.parquet.column.statistics.Statistics
import org.apache.parquet.format.converter.ParquetMetadataConverter.NO_FILTER
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData
import org.apache.parquet.hadoop.util.HadoopInputFile
import org.apache.parquet.schema.LogicalTypeAnnotation.{
  TimeUnit,
  TimestampLogicalTypeAnnotation,
  UnknownLogicalTypeAnnotation
}
import org.apache.parquet.schema.MessageType
import org.apache.spark.sql.execution.datasources.parquet.{
  ParquetColumn,
  ParquetFooterReader,
  ParquetReadSupport,
  ParquetToSparkSchemaConverter
}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types._

import carpool.spark.load.format.Columns.{lower, named, zipLeaves}

/**
 * The columns of one Parquet file. Each is converted only when it is asked for, because `--schema`
 * may leave out one that Spark has no type for.
 *
 * @param writtenBySpark the columns as Spark noted them in the footer, if it did
 * @param durationUnits see [[DurationUnits]]
 * @param unstoredIndex see [[PandasIndex]]
 * @param valueless the paths of the leaves that have nothing but nulls
 */
private[load] final case class ParquetColumns(
    stored: MessageType,
    writtenBySpark: Option[StructType],
    durationUnits: Map[String, String],
    unstoredIndex: Option[String],
    valueless: Set[Seq[String]]
) {
  import ParquetColumns.{isUntyped, pathOf}

  val names: Seq[String] = stored.getFields.asScala.map(_.getName).toSeq

  def column(name: String): Option[StructField] = converted(name).map { case (field, tree) =>
    // Only Spark's note tells an interval from an integer.
    val noted = writtenBySpark.flatMap(named(_, name)).filter(c => hasIntervals(c.dataType))
    noted.getOrElse(field.copy(dataType = asText.typeOf(tree)))
  }

  /** The type of a column that the file has, with `VOID` for each leaf that has no value. */
  def typeOfValues(name: String): DataType = voided(name)(leaf => valueless(pathOf(leaf)))

  /** The same, but only for the leaves to which the writer gave no type, as pandas does for `None`. */
  def declaredType(name: String): DataType = voided(name)(isUntyped)

  /** How the file's column becomes the wanted one, if Spark cannot read it as that. */
  def conversionTo(wanted: StructField): Option[ExactConversion] =
    column(wanted.name).flatMap { own =>
      val isNanoseconds = bigints(wanted.name).get(lower(wanted.name)).contains(true)
      ExactConversion.between(own.dataType, isNanoseconds, wanted.dataType)
    }

  /** The same, or how its values of types that Spark lacks become text. */
  def readingOf(wanted: StructField): Option[ExactConversion] = conversionTo(wanted).orElse {
    converted(wanted.name).flatMap { case (_, tree) => asText.conversion(tree, wanted.dataType) }
  }

  /** Whether it has a type that Spark lacks, and that is loaded as text. */
  def hasTextTypes: Boolean = asText.isNeeded

  private lazy val asText = new ParquetAsText(stored, valueless)

  /** The wanted columns as Spark can read them from this file. A null is the same in any type. */
  def readable(wanted: StructType): StructType = StructType(wanted.map { field =>
    val conversion = readingOf(field)
    if (conversion.nonEmpty) field.copy(dataType = conversion.get.from)
    else if (!valueless.exists(_.head.equalsIgnoreCase(field.name))) field
    else {
      val ofValueless = zipLeaves(column(field.name).get.dataType, typeOfValues(field.name)) {
        (own, ofValues) => if (ofValues == NullType) own else NullType
      }
      field.copy(dataType = zipLeaves(field.dataType, ofValueless) { (kind, own) =>
        if (own == NullType || Columns.isNested(own)) kind else own
      })
    }
  })

  /** The units of the durations that are in a column, and that are not all null. */
  def durationsIn(column: StructField): Map[String, String] = {
    def leaves(path: String, kind: DataType): Seq[String] = kind match {
      case struct: StructType => struct.flatMap(f => leaves(s"$path.${lower(f.name)}", f.dataType))
      case array: ArrayType => leaves(path, array.elementType)
      case map: MapType =>
        leaves(s"$path.key", map.keyType) ++ leaves(s"$path.value", map.valueType)
      case NullType => Nil
      case _ => Seq(path)
    }
    if (durationUnits.isEmpty || !names.exists(_.equalsIgnoreCase(column.name))) Map.empty
    else {
      val paths = Seq(typeOfValues(column.name), column.dataType).map(leaves(lower(column.name), _))
      durationUnits.filter { case (path, _) => paths.forall(_.contains(path)) }
    }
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

  private def voided(name: String)(isVoid: ColumnDescriptor => Boolean): DataType = {
    def marks(column: ParquetColumn): DataType =
      (column.sparkType, column.children.map(marks)) match {
        case (struct: StructType, inside) =>
          StructType(struct.zip(inside).map { case (field, kind) => field.copy(dataType = kind) })
        case (array: ArrayType, Seq(element)) => array.copy(elementType = element)
        case (map: MapType, Seq(key, value)) => map.copy(keyType = key, valueType = value)
        case (kind, _) => if (column.descriptor.exists(isVoid)) NullType else kind
      }
    zipLeaves(column(name).get.dataType, marks(converted(name).get._2)) { (own, mark) =>
      if (mark == NullType) mark else own
    }
  }

  private def converted(name: String): Option[(StructField, ParquetColumn)] =
    stored.getFields.asScala.find(_.getName.equalsIgnoreCase(name)).map { field =>
      val alone = new ParquetToSparkSchemaConverter(SQLConf.get)
        .convertParquetColumn(new MessageType(stored.getName, ParquetAsText.plain(field)))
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

private[load] object ParquetColumns {
  def of(file: Path, conf: Configuration): ParquetColumns = {
    val whole = ParquetFooterReader.readFooter(HadoopInputFile.fromPath(file, conf), NO_FILTER)
    val footer = whole.getFileMetaData
    val mayHaveValues = whole.getBlocks.asScala.iterator
      .flatMap(_.getColumns.asScala)
      .filterNot(hasOnlyNulls)
      .map(_.getPath.toArray.toSeq)
      .toSet
    val valueless = footer.getSchema.getColumns.asScala.collect {
      case leaf if isUntyped(leaf) || !mayHaveValues(pathOf(leaf)) => pathOf(leaf)
    }
    val note = Option(footer.getKeyValueMetaData.get(ParquetReadSupport.SPARK_METADATA_KEY))
    val noted = note.flatMap(json => Try(DataType.fromJson(json).asInstanceOf[StructType]).toOption)
    val units = DurationUnits.in(footer.getKeyValueMetaData)
    val index = PandasIndex.unstoredIn(footer.getKeyValueMetaData)
    ParquetColumns(footer.getSchema, noted, units, index, valueless.toSet)
  }

  private def hasOnlyNulls(chunk: ColumnChunkMetaData) = {
    val counts: Statistics[_] = chunk.getStatistics
    chunk.getValueCount == 0 || counts != null && counts.isNumNullsSet &&
    counts.getNumNulls == chunk.getValueCount && !counts.hasNonNullValue
  }

  private def pathOf(leaf: ColumnDescriptor): Seq[String] = leaf.getPath.toSeq

  private def isUntyped(leaf: ColumnDescriptor) =
    leaf.getPrimitiveType.getLogicalTypeAnnotation.isInstanceOf[UnknownLogicalTypeAnnotation]
}
