package carpool.spark.load.format

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.execution.datasources.FileFormat
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions
import org.apache.spark.sql.types._

import carpool.metadata.catalog.{FileConventions, SourceFiles}
import carpool.metadata.common.UserError
import carpool.spark.hadoop.{LimitedCodec, ReadErrors}
import carpool.spark.load.format.Columns.{isNested, lower, named, zipLeaves}

/**
 * `--format parquet`. Spark reads every file with one set of columns. It gives nulls for one that a
 * file lacks, and takes any integer of the right width for a value, whatever its unit.
 */
private[load] object ParquetSource extends SourceFormat {
  val name = "parquet"

  def reader: FileFormat = new AdaptingParquetFormat

  val defaults: Map[String, String] = Map("parquet.page.verify-checksum.enabled" -> "true")

  protected def optionNames: Iterable[String] = ParquetOptions.getAllOptions

  /** In a column's metadata: the paths of its `BIGINT` values that are times in nanoseconds. */
  private val NanosecondsKey = "carpool.nanoseconds"

  /** In a column's metadata: the unit of its durations. It goes with the column into other tables. */
  private val DurationUnitKey = "carpool.duration.unit"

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
      val found = ParquetColumns.of(file, files.conf)
      PandasIndex.requireStored(file, found, wanted)
      if (!wanted.isChosen) Int96Times.requireWholeMicroseconds(file, found, files.conf)
      val kind = found.copy(valueless = Set.empty)
      (distinct.getOrElseUpdate(kind, kind), file, found.valueless)
    }
    val kinds =
      footers.groupBy(_._1).toSeq.sortBy(_._2.head._2.toString).map { case (kind, alike) =>
        kind.copy(valueless = alike.map(_._3).reduce(_ & _)) -> alike.map(_._2)
      }
    val isMerged = options.get("mergeschema").exists(_.toBoolean)
    val columns = wanted.types.getOrElse(inferred(files, options, kinds.map(_._1), isMerged))
    val (repeated, own) =
      columns.partition(column => named(files.folderColumns, column.name).nonEmpty)
    for ((found, paths) <- kinds) {
      val comparison = new ColumnComparison(paths.head, wanted, isMerged, widens, NanosecondsHint)
      requireFit(found, own, files.folderColumns, comparison)
      val inBoth = StructType(files.folderColumns.flatMap(column => found.column(column.name)))
      FolderValues.requireRepeated(
        files.only(paths.toSet),
        Reading(options + (AdaptingParquetFormat.Key -> "true"), inBoth),
        hasNulls = true
      )
    }
    val examples = kinds.map { case (found, paths) => found -> paths.head }
    // An earlier release noted no units, but its files may still show them.
    val earlier = wanted.fromEarlierFile(name, files.conf) { (_, file, conf) =>
      ParquetColumns.of(file, conf) -> file
    }
    val durations = durationsOf(own, earlier.toSeq ++ examples, wanted)
    val described = columns.map { column =>
      def has(example: (ParquetColumns, Path)) =
        example._1.names.exists(_.equalsIgnoreCase(column.name))
      val holders = examples.filter(has)
      if (repeated.contains(column)) column
      else {
        val limited = withLengthLimit(column, holders.map(_._1), wanted)
        withDurationUnit(
          withNanoseconds(limited, holders ++ earlier.filter(has), wanted),
          durations
        )
      }
    }
    val adapts = kinds.exists { case (found, _) =>
      found.readable(StructType(own)) != StructType(own)
    }
    Reading(
      options ++ Option.when(adapts)(AdaptingParquetFormat.Key -> "true"),
      StructType(described),
      durations
    )
  }

  /**
   * The columns that Spark finds, except where a file's type stands for nothing but nulls. Then the
   * first file that has values gives the type. A column that no writer gave a type is a string.
   */
  private def inferred(
      files: NewFiles,
      options: Map[String, String],
      kinds: Seq[ParquetColumns],
      isMerged: Boolean
  ): StructType = {
    val hasValueless = kinds.exists(_.valueless.nonEmpty)
    def ofFooters(some: Seq[ParquetColumns]) = StructType(
      some.flatMap(kind => kind.names.flatMap(kind.column)).distinctBy(c => lower(c.name))
    )
    // Spark cannot merge two types, even if one has no values. Every file is compared afterwards.
    val columns =
      if (kinds.exists(_.hasTextTypes)) ofFooters(if (isMerged) kinds else kinds.take(1))
      else
        Try(files.inferColumns(options)).recover {
          case _ if isMerged && hasValueless => ofFooters(kinds)
        }.get
    StructType(columns.map { column =>
      val holders = kinds.filter(_.names.exists(_.equalsIgnoreCase(column.name)))
      if (!holders.headOption.exists(_.valueless.nonEmpty)) column
      else {
        val each = holders.map(_.typeOfValues(column.name))
        val ofAll = each.reduce(zipLeaves(_, _)((own, next) => if (own == NullType) next else own))
        val ofLater =
          zipLeaves(ofAll, each.head)((all, first) => if (first == NullType) all else NullType)
        val typed = zipLeaves(column.dataType, ofLater) { (own, later) =>
          if (widens(later, own) || isNested(own)) own else later
        }
        val declared = zipLeaves(ofAll, holders.head.declaredType(column.name)) { (all, first) =>
          if (all == NullType) first else all
        }
        val kind = zipLeaves(typed, declared) { (own, stated) =>
          if (stated == NullType && own == IntegerType) StringType else own
        }
        if (kind == column.dataType) column else StructField(column.name, kind)
      }
    })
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
    val units = holders.collect {
      case (found, file)
          if column.dataType == LongType && found.typeOfValues(column.name) == DoubleType =>
        (Map(lower(column.name) -> false), file)
      case (found, file) if column.dataType == LongType || isNested(column.dataType) =>
        (found.bigints(column.name), file)
    }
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

  private def withDurationUnit(column: StructField, known: FileConventions): StructField =
    Option(known.durationUnits.get(lower(column.name))).fold(column) { unit =>
      val metadata = new MetadataBuilder().withMetadata(column.metadata)
      column.copy(metadata = metadata.putString(DurationUnitKey, unit).build())
    }

  /** Refuses durations in several units, since each is stored as a plain number of its own unit. */
  private def durationsOf(
      columns: Seq[StructField],
      holders: Seq[(ParquetColumns, Path)],
      wanted: Wanted
  ): FileConventions = {
    def conventions(units: Seq[(String, String)]) =
      new FileConventions(java.util.Map.of(), units.toMap.asJava)
    val inTable = for {
      column <- wanted.table.toSeq.flatten if column.metadata.contains(DurationUnitKey)
    } yield lower(column.name) -> column.metadata.getString(DurationUnitKey)
    val known = conventions(inTable ++ wanted.conventions.durationUnits.asScala)
    holders.foldLeft(known) { case (earlier, (found, file)) =>
      earlier.`with`(
        conventions(columns.flatMap(found.durationsIn)),
        ReadErrors.shown(file.toString)
      )
    }
  }

  private def requireFit(
      found: ParquetColumns,
      columns: Seq[StructField],
      folders: StructType,
      comparison: ColumnComparison
  ): Unit = {
    val names = found.names.filter(named(folders, _).isEmpty)
    def typeOf(name: String) =
      named(columns, name)
        .filter(found.conversionTo(_).nonEmpty)
        .fold(found.typeOfValues(name))(_.dataType)
    comparison.requireFields("", names, typeOf, columns)
  }

  private val NanosecondsHint =
    ". A time in nanoseconds is a BIGINT, unless --schema makes its column a timestamp"

  private val Integers = Seq[DataType](ByteType, ShortType, IntegerType, LongType)
  private val IntegerDigits = Seq(3, 5, 10, 19)

  /** Whether Spark's reader gives every value of one type unchanged as the other. */
  def widens(from: DataType, to: DataType): Boolean = (from, to) match {
    case _ if from == to || from == NullType => true
    case (_: StringType | BinaryType, _: StringType | BinaryType) => true
    // Times without a zone are UTC.
    case (TimestampType | TimestampNTZType, TimestampType | TimestampNTZType) => true
    case (DateType, TimestampNTZType) => true
    case (ByteType | ShortType | IntegerType | FloatType, DoubleType) => true
    case (own: DecimalType, other: DecimalType) =>
      other.scale >= own.scale && other.precision - other.scale >= own.precision - own.scale
    case (_, other: DecimalType) if Integers.contains(from) =>
      other.precision - other.scale >= IntegerDigits(Integers.indexOf(from))
    case _ => Integers.contains(from) && Integers.indexOf(to) > Integers.indexOf(from)
  }
}
