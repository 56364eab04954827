package carpool.spark.load

import scala.collection.concurrent.TrieMap

import org.apache.hadoop.fs.Path
import org.apache.parquet.format.converter.ParquetMetadataConverter.SKIP_ROW_GROUPS
import org.apache.parquet.hadoop.util.HadoopInputFile
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.execution.datasources.FileFormat
import org.apache.spark.sql.execution.datasources.parquet.{
  ParquetFileFormat,
  ParquetFooterReader,
  ParquetOptions
}
import org.apache.spark.sql.types._

import carpool.pool.UserError
import carpool.pool.catalog.SourceFiles
import carpool.spark.hadoop.LimitedCodec
import carpool.spark.load.Columns.named

/**
 * `--format parquet`. Spark reads every file with one set of columns. It gives nulls for one that a
 * file lacks, and takes any integer of the right width for a value, whatever its unit.
 */
private object ParquetSource extends SourceFormat {
  val name = "parquet"

  def reader: FileFormat = new ParquetFileFormat

  val defaults: Map[String, String] = Map("parquet.page.verify-checksum.enabled" -> "true")

  protected def optionNames: Iterable[String] = ParquetOptions.getAllOptions

  /** In a column's metadata: the paths of its `BIGINT` values that are times in nanoseconds. */
  private val NanosecondsKey = "carpool.nanoseconds"

  def nanosecondsOf(column: StructField): Set[String] =
    if (column.metadata.contains(NanosecondsKey))
      column.metadata.getStringArray(NanosecondsKey).toSet
    else Set.empty

  /**
   * Refuses to append times in nanoseconds to a column of plain numbers. The table's columns do not
   * tell those from times that were loaded before units were noted, but the records of its loads do.
   */
  def requireNoNewNanoseconds(earlier: Seq[SourceFiles], incoming: StructType): Unit = {
    // The loads that note units are those that record this option.
    val noting = earlier.filter(_.options.containsKey(LimitedCodec.SkipsDamageKey))
    for (last <- noting.findLast(!_.files.isEmpty); column <- incoming) {
      val times = nanosecondsOf(column)
      lazy val columns = DataType.fromJson(last.schemaJson).asInstanceOf[StructType]
      for (path <- times if !named(columns, column.name).exists(nanosecondsOf(_)(path)))
        throw new UserError(
          s"the files have times in nanoseconds in $path, where the table has plain numbers; " +
            "write them as the earlier files were, or give --schema if its numbers are such times"
        )
    }
  }

  def examine(files: NewFiles, options: Map[String, String], wanted: Wanted): Reading = {
    // Most files have the same columns, which are then kept and compared once.
    val distinct = TrieMap.empty[ParquetColumns, ParquetColumns]
    val footers = files.map { file =>
      val input = HadoopInputFile.fromPath(file, files.conf)
      val footer = ParquetFooterReader.readFooter(input, SKIP_ROW_GROUPS)
      val found = ParquetColumns.of(footer.getFileMetaData)
      distinct.getOrElseUpdate(found, found)
    }
    val kinds = files.paths.zip(footers).groupMap(_._2)(_._1).toSeq.sortBy(_._2.head.toString)
    val columns = wanted.types.getOrElse(files.inferColumns(options))
    val isMerged = options.get("mergeschema").exists(_.toBoolean)
    val (repeated, own) =
      columns.partition(column => named(files.folderColumns, column.name).nonEmpty)
    for ((found, paths) <- kinds) {
      new Comparison(paths.head, wanted, isMerged).requireFit(found, own, files.folderColumns)
      val inBoth = StructType(files.folderColumns.flatMap(column => found.column(column.name)))
      FolderValues.requireRepeated(
        files.only(paths.toSet),
        Reading(options, inBoth),
        hasNulls = true
      )
    }
    val described = columns.map { column =>
      val holders = kinds.collect {
        case (found, paths) if found.names.exists(_.equalsIgnoreCase(column.name)) =>
          found -> paths.head
      }
      if (repeated.contains(column)) column
      else withNanoseconds(withLengthLimit(column, holders.map(_._1), wanted), holders, wanted)
    }
    Reading(options, StructType(described))
  }

  /** An appended column has a `CHAR` or `VARCHAR` type if all the files were written with it. */
  private def withLengthLimit(column: StructField, holders: Seq[ParquetColumns], wanted: Wanted) = {
    val written = holders.map(_.writtenBySpark.flatMap(named(_, column.name)).map(_.metadata))
    val limits = written.map(_.flatMap(CharVarcharUtils.getRawTypeString)).distinct
    if (wanted.isChosen || wanted.table.isEmpty || limits.size != 1 || limits.head.isEmpty) column
    else column.copy(metadata = written.head.get)
  }

  /** Spark has no type for times in nanoseconds, so they must not be mixed with plain numbers. */
  private def withNanoseconds(
      column: StructField,
      holders: Seq[(ParquetColumns, Path)],
      wanted: Wanted
  ): StructField = {
    val units = holders.map { case (found, file) => (found.bigints(column.name), file) }
    val inTable = wanted.table.flatMap(named(_, column.name)).toSeq.flatMap(nanosecondsOf)
    val times = (inTable ++ units.flatMap(_._1.filter(_._2).keys)).distinct.sorted
    if (!wanted.isChosen)
      for ((isTime, file) <- units; path <- times if isTime.get(path).contains(false))
        throw new UserError(
          s"${ReadErrors.shown(file.toString)} has plain numbers in $path, where other files have " +
            "times in nanoseconds; write it as they are, or give --schema if its numbers are such times"
        )
    if (times.isEmpty) column
    else {
      val metadata = new MetadataBuilder().withMetadata(column.metadata)
      column.copy(metadata = metadata.putStringArray(NanosecondsKey, times.toArray).build())
    }
  }

  /** @param isMerged whether the user has allowed the file to lack columns */
  private final class Comparison(file: Path, wanted: Wanted, isMerged: Boolean) {
    def requireFit(found: ParquetColumns, columns: Seq[StructField], folders: StructType): Unit = {
      val names = found.names.filter(named(folders, _).isEmpty)
      fields("", names, found.column(_).get.dataType, columns)
    }

    private def fields(
        prefix: String,
        names: Seq[String],
        typeOf: String => DataType,
        columns: Seq[StructField]
    ): Unit = {
      // `--schema` may leave columns out.
      for (name <- names if !wanted.isChosen && named(columns, name).isEmpty) {
        val advice =
          if (wanted.table.isEmpty)
            "give --option mergeSchema=true to take the columns of all files"
          else "give --schema to leave it out, or replace the table with --option mergeSchema=true"
        refuse(s"has the column $prefix$name, which ${wanted.owner} lacks; $advice")
      }
      for (column <- columns) names.find(_.equalsIgnoreCase(column.name)) match {
        case Some(name) => compare(prefix + name, typeOf(name), column.dataType)
        case None if isMerged =>
        case None =>
          refuse(
            s"lacks the column $prefix${column.name} of ${wanted.owner}, and has " +
              s"${ReadErrors.brief(names.mkString(", "))}; check the name, or give " +
              "--option mergeSchema=true to fill it with NULL"
          )
      }
    }

    private def compare(path: String, found: DataType, column: DataType): Unit =
      (found, column) match {
        case (_, _: VariantType) =>
        case (_, custom: UserDefinedType[_]) => compare(path, found, custom.sqlType)
        case (own: StructType, other: StructType) =>
          fields(s"$path.", own.names.toSeq, own(_).dataType, other)
        case (own: ArrayType, other: ArrayType) => compare(path, own.elementType, other.elementType)
        case (own: MapType, other: MapType) =>
          compare(path, own.keyType, other.keyType)
          compare(path, own.valueType, other.valueType)
        case _ if widens(found, column) =>
        case _ =>
          refuse(
            s"has $path as ${found.sql}, which would be changed by its type in ${wanted.owner}, " +
              s"${column.sql}; load all of the files with a --schema whose type holds every " +
              "value, or write them with one type. A time in nanoseconds counts as BIGINT"
          )
      }

    private def refuse(problem: String): Unit =
      throw new UserError(s"${ReadErrors.shown(file.toString)} $problem")
  }

  private val Integers = Seq[DataType](ByteType, ShortType, IntegerType, LongType)
  private val IntegerDigits = Seq(3, 5, 10, 19)

  /** Whether Spark's reader gives every value of one type unchanged as the other. */
  private def widens(from: DataType, to: DataType): Boolean = (from, to) match {
    case _ if from == to || from == NullType => true
    case (_: StringType | BinaryType, _: StringType | BinaryType) => true
    // Times without a zone are UTC.
    case (TimestampType | TimestampNTZType, TimestampType | TimestampNTZType) => true
    case (DateType, TimestampNTZType) => true
    case (_: TimeType, _: TimeType) => true
    case (ByteType | ShortType | IntegerType | FloatType, DoubleType) => true
    case (own: DecimalType, other: DecimalType) =>
      other.scale >= own.scale && other.precision - other.scale >= own.precision - own.scale
    case (_, other: DecimalType) if Integers.contains(from) =>
      other.precision - other.scale >= IntegerDigits(Integers.indexOf(from))
    case _ => Integers.contains(from) && Integers.indexOf(to) > Integers.indexOf(from)
  }
}
