package carpool.spark.load.format

import java.time.LocalDate
import java.util.concurrent.TimeUnit

import scala.util.Using

import org.apache.hadoop.fs.Path
import org.apache.hadoop.hive.ql.exec.vector._
import org.apache.orc.{OrcFile, Reader}
import org.apache.orc.TypeDescription.Category
import org.apache.spark.sql.execution.datasources.FileFormat
import org.apache.spark.sql.execution.datasources.orc.{OrcFileFormat, OrcOptions, OrcUtils}
import org.apache.spark.sql.types._

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.format.Columns.{lower, named}

/**
 * `--format orc`. Spark gives nulls for a column that a file lacks, and converts a value to any type
 * that it is asked for, with a null where that fails.
 */
private[load] object OrcSource extends SourceFormat {
  val name = "orc"

  def reader: FileFormat = new OrcFileFormat

  val defaults: Map[String, String] = Map.empty

  protected def optionNames: Iterable[String] = OrcOptions.getAllOptions

  def examine(files: NewFiles, options: Map[String, String], wanted: Wanted): Reading = {
    val footers = files.map { file =>
      val settings = OrcFile.readerOptions(files.conf).filesystem(file.getFileSystem(files.conf))
      Using.resource(OrcFile.createReader(file, settings)) { orc =>
        requireNoZonedTimes(file, orc)
        if (!wanted.isChosen) requireWholeMicroseconds(file, orc)
        requireReadableEarlyTimes(file, orc, wanted)
        val columns = OrcUtils.toCatalystSchema(orc.getSchema)
        StructType(columns.map(_.copy(metadata = Metadata.empty))) -> file
      }
    }
    // Hive writes a file without rows as one without columns.
    val kinds = footers.filter(_._1.nonEmpty).groupMap(_._1)(_._2).toSeq.sortBy(_._2.head.toString)
    val isMerged = options.get("mergeschema").exists(_.toBoolean)
    def isOfFolder(column: StructField) = named(files.folderColumns, column.name).nonEmpty
    val columns = wanted.types.getOrElse {
      val all = (if (isMerged) kinds else kinds.take(1)).flatMap(_._1)
      StructType(all.distinctBy(column => lower(column.name)))
    }
    for ((found, paths) <- kinds) {
      val (repeated, own) = found.partition(isOfFolder)
      val asRead = withNames(StructType(own), columns, paths.head)
      new ColumnComparison(paths.head, wanted, isMerged, widens)
        .requireFields("", asRead.names.toSeq, asRead(_).dataType, columns.filterNot(isOfFolder))
      val reading = Reading(options, StructType(repeated))
      FolderValues.requireRepeated(files.only(paths.toSet), reading, hasNulls = true)
    }
    Reading(options, columns)
  }

  /** Old versions of Hive call the columns `_col0`, `_col1` and so on. Spark reads those by position. */
  private def withNames(found: StructType, columns: StructType, file: Path): StructType =
    if (found.isEmpty || !found.forall(_.name.startsWith("_col"))) found
    else if (found.size == columns.size)
      StructType(found.lazyZip(columns).map((own, column) => own.copy(name = column.name)))
    else
      throw new UserError(
        s"${ReadErrors.shown(file.toString)} has ${Units.counted(found.size, "column")} without " +
          "names; give a --schema that names them all, in order"
      )

  /** ORC converts floats, binary values and dates by way of text, which can change them. */
  private def widens(from: DataType, to: DataType): Boolean = (from, to) match {
    case (FloatType, _) => from == to
    case (_: NumericType, _: NumericType) => ParquetSource.widens(from, to)
    case _ => from == to
  }

  /** Spark cannot open a file that has this type, whichever of its columns are read. */
  private def requireNoZonedTimes(file: Path, orc: Reader): Unit =
    for (index <- columnsWith(orc, Set(Category.TIMESTAMP_INSTANT)).headOption)
      throw new UserError(
        s"${ReadErrors.shown(file.toString)} has times with a zone in " +
          s"${orc.getSchema.getFieldNames.get(index)}, which Spark cannot read from ORC; write " +
          "them without their zone, or write the file as Parquet"
      )

  private def requireWholeMicroseconds(file: Path, orc: Reader): Unit = {
    val column = firstColumnWith(orc, Times, _ => true) { case times: TimestampColumnVector =>
      times.nanos.exists(_ % 1000 != 0)
    }
    for (name <- column)
      throw new UserError(
        s"${ReadErrors.shown(file.toString)} has times finer than a microsecond in $name, which " +
          "a TIMESTAMP cannot hold; give --schema to cut them to microseconds"
      )
  }

  /**
   * Spark takes the early days of a file that names no calendar for Julian ones, as ORC's Java writer
   * means them. Other writers, such as Arrow's, mean Gregorian ones. They also write negative
   * fractions of a second, which Spark rejects.
   */
  private def requireReadableEarlyTimes(file: Path, orc: Reader, wanted: Wanted): Unit = {
    val footer = orc.getFileTail.getFooter
    if (footer.getWriter != OrcFile.WriterImplementation.ORC_JAVA.getId && !footer.hasCalendar) {
      def isRead(name: String) =
        name.startsWith("_col") || wanted.schema.forall(named(_, name).nonEmpty)
      val column = firstColumnWith(orc, Times + Category.DATE, isRead) {
        case days: DateColumnVector => days.vector.exists(_ < FirstGregorianDay)
        case times: TimestampColumnVector =>
          times.time.exists(_ < TimeUnit.DAYS.toMillis(FirstGregorianDay))
      }
      for (name <- column)
        throw new UserError(
          s"${ReadErrors.shown(file.toString)} has days before 1582-10-15 in $name, and does not " +
            "name their calendar, so they would be shifted; write the file as Parquet"
        )
      val withNegative = firstColumnWith(orc, Times, isRead) { case times: TimestampColumnVector =>
        times.nanos.exists(_ < 0)
      }
      for (name <- withNegative)
        throw new UserError(
          s"${ReadErrors.shown(file.toString)} has times before 1970 in $name, whose fractions of " +
            "a second Spark cannot read; write the file as Parquet"
        )
    }
  }

  private val Times = Set(Category.TIMESTAMP)
  private val FirstGregorianDay = LocalDate.of(1582, 10, 15).toEpochDay

  /** The ids of a column's type, and of all the types in it. */
  private def typeIdsOf(orc: Reader, column: Int): Seq[Int] = {
    val kind = orc.getSchema.getChildren.get(column)
    kind.getId to kind.getMaximumId
  }

  private def columnsWith(orc: Reader, kinds: Set[Category]): Seq[Int] =
    (0 until orc.getSchema.getChildren.size).filter {
      typeIdsOf(orc, _).exists(id => kinds(orc.getSchema.findSubtype(id).getCategory))
    }

  /** Tests the values of these kinds, at any depth of the columns that are read. */
  private def firstColumnWith(orc: Reader, kinds: Set[Category], isRead: String => Boolean)(
      test: PartialFunction[ColumnVector, Boolean]
  ): Option[String] = {
    // A slot that a batch does not use is zero, or has a value of an earlier batch.
    def isFoundIn(values: ColumnVector): Boolean = values match {
      case struct: StructColumnVector => struct.fields.exists(isFoundIn)
      case list: ListColumnVector => isFoundIn(list.child)
      case map: MapColumnVector => isFoundIn(map.keys) || isFoundIn(map.values)
      case leaf => test.lift(leaf).contains(true)
    }
    val (schema, names) = (orc.getSchema, orc.getSchema.getFieldNames)
    val tested = columnsWith(orc, kinds).filter(index => isRead(names.get(index)))
    val included =
      Array.tabulate(schema.getMaximumId + 1)(tested.flatMap(typeIdsOf(orc, _)).toSet + 0)
    if (tested.isEmpty) None
    else
      Using.resource(orc.rows(orc.options.include(included))) { rows =>
        val batch = schema.createRowBatch()
        Iterator
          .continually(rows.nextBatch(batch))
          .takeWhile(identity)
          .flatMap(_ => tested.find(index => isFoundIn(batch.cols(index))))
          .nextOption()
          .map(names.get)
      }
  }
}
