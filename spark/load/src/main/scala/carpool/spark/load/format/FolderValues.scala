package carpool.spark.load.format

import scala.util.Try
import scala.util.matching.Regex

import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.DEFAULT_PARTITION_NAME
import org.apache.spark.sql.catalyst.expressions.{Cast, Literal}
import org.apache.spark.sql.execution.datasources.PartitionDirectory
import org.apache.spark.sql.types._

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors
import carpool.spark.load.source.FolderNames

/** Checks the values that come from `key=value` folders. */
private[load] object FolderValues {

  /** A month or an hour, which may join a column of numbers that began in October or at ten. */
  private val TwoDigits = """\d\d""".r

  /** The version 1.10 is not 1.1, and no program writes the `DOUBLE` so. */
  val TrailingZero: Regex = """.*\.\d+0([eE].*)?""".r

  /** Refuses a folder whose value the wanted type of its column would change. */
  def requireExact(
      columns: StructType,
      folders: Seq[PartitionDirectory],
      all: Seq[PartitionDirectory],
      wanted: Wanted
  ): Unit =
    for ((column, index) <- columns.zipWithIndex) {
      val isChosen = wanted.schema.exists(Columns.named(_, column.name).nonEmpty)
      def isPadded(text: String) = TwoDigits.matches(text) && Integers(column.dataType)
      val lost = for {
        folder <- all if folder.values.isNullAt(index)
        file <- folder.files.headOption.map(_.getPath)
        text <- textOf(file, column.name)
      } yield file -> text
      for (
        (file, text) <- lost ++ changedBy(column, folders, all, isChosen)
          .filterNot(it => isPadded(it._2))
      )
        throw new ExactValues(Map.empty, isChosen)
          .refusal(file.getParent.toString, column.name, text, column.dataType)
    }

  /**
   * The values that the column's type would change, each with a file that has it.
   *
   * @param all the source's folders, no two of which may become one
   */
  def changedBy(
      column: StructField,
      folders: Seq[PartitionDirectory],
      all: Seq[PartitionDirectory],
      isChosen: Boolean
  ): Seq[(Path, String)] = {
    val exact = new ExactValues(Map.empty, isChosen)
    def textsOf(some: Seq[PartitionDirectory]) = for {
      file <- some.flatMap(_.files.headOption).map(_.getPath)
      text <- textOf(file, column.name)
    } yield file -> text
    lazy val byNumber = textsOf(all).map(_._2).distinct.groupBy(_.toDoubleOption)
    def decimalOf(text: String) = Try(BigDecimal.exact(text)).toOption
    lazy val byDecimal = textsOf(all).map(_._2).distinct.groupBy(decimalOf)
    def losesSpelling(text: String) = !isChosen && (column.dataType match {
      case FloatType | DoubleType =>
        TrailingZero.matches(text) || byNumber.get(text.toDoubleOption).exists(_.size > 1)
      case _: DecimalType => byDecimal.get(decimalOf(text)).exists(_.size > 1)
      case _ => false
    })
    textsOf(folders).filter { case (_, text) =>
      exact.changes(text, column.dataType) || exact.changesNumber(text, column.dataType) ||
      losesSpelling(text)
    }
  }

  /**
   * Spark gives a folder's value for a column that its files have too. This refuses the files
   * unless that is the value which they have.
   *
   * @param hasNulls whether a null is a value, and not just the absence of the column
   * @param hasEmptyStrings false if the reader gives a null for an empty string
   */
  def requireRepeated(
      files: NewFiles,
      reading: Reading,
      hasNulls: Boolean,
      hasEmptyStrings: Boolean = true
  ): Unit = {
    val repeated = for {
      (own, index) <- reading.columns.zipWithIndex
      column <- Columns.named(files.folderColumns, own.name)
    } yield (own, index, column)
    if (repeated.nonEmpty) files.mapSlices(reading, "DROPMALFORMED") { (slice, reader) =>
      val agreed = Array.fill[Any](reading.columns.size)(None)
      reader.read(slice) { rows =>
        for (row <- rows; (own, index, column) <- repeated) {
          val value = if (row.isNullAt(index)) null else row.get(index, own.dataType)
          if (value != agreed(index) && (hasNulls || value != null)) {
            val inFile = Option(cast(Literal(value, own.dataType), StringType)).map(_.toString)
            val inFolder = textOf(slice.toPath, column.name).filter(
              _.nonEmpty || hasEmptyStrings || inFile.nonEmpty
            )
            if (!isSame(inFile, inFolder, Seq(column.dataType, own.dataType)))
              throw overwritten(slice.toPath, own.name, inFile, inFolder)
            agreed(index) = InternalRow.copyValue(value)
          }
        }
      }
    }
  }

  private val Integers = Set[DataType](ByteType, ShortType, IntegerType, LongType)

  private def isSame(inFile: Option[String], inFolder: Option[String], types: Seq[DataType]) =
    (inFile, inFolder) match {
      case (Some(own), Some(other)) =>
        val exact = new ExactValues(Map.empty, isChosen = false)
        own == other || (types :+ LongType).exists { to =>
          def value(text: String) = Try(cast(Literal(text), to)).toOption.filter(_ != null)
          !exact.changes(own, to) && value(own).exists(value(other).contains)
        }
      // Spark and Hive name the folder of an empty string as they do that of a null.
      case _ => inFile.forall(_.isEmpty) && inFolder.isEmpty
    }

  /** None for the folder of nulls. */
  private def textOf(file: Path, column: String): Option[String] =
    Iterator
      .iterate(file.getParent)(_.getParent)
      .takeWhile(_ != null)
      .map(_.getName.split("=", 2))
      .collectFirst {
        case Array(key, value) if FolderNames.decode(key).equalsIgnoreCase(column) =>
          FolderNames.decode(value)
      }
      .filter(_ != DEFAULT_PARTITION_NAME)

  private def cast(value: Literal, to: DataType): Any = Cast(value, to, Some("UTC")).eval()

  private def overwritten(
      file: Path,
      column: String,
      own: Option[String],
      other: Option[String]
  ) = {
    def shown(value: Option[String]) = value.fold("NULL")(text => s"'${ReadErrors.brief(text)}'")
    new UserError(
      s"${ReadErrors.shown(file.toString)} has ${shown(own)} in its column $column, which its " +
        s"folder would replace with ${shown(other)}; rename the folder, or give --option " +
        "recursiveFileLookup=true to take no columns from folders"
    )
  }
}
