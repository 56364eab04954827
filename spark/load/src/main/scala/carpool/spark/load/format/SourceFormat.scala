package carpool.spark.load.format

import java.util.Locale

import org.apache.spark.sql.execution.datasources.{FileFormat, FileIndexOptions}
import org.apache.spark.sql.types.StructType

import carpool.metadata.catalog.FileConventions
import carpool.metadata.common.UserError
import carpool.spark.load.format.Columns.lower
import carpool.spark.load.source.SliceReader

/**
 * How Spark's reader is to read a load's files.
 *
 * @param columns those of the files themselves, in their order there
 * @param conventions those that the files show
 */
private[load] final case class Reading(
    options: Map[String, String],
    columns: StructType,
    conventions: FileConventions = FileConventions.NONE
)

/** What `load` knows about one `--format`. The keys of all options are in lower case. */
private[load] trait SourceFormat {
  def name: String

  def reader: FileFormat

  /** Options that the user's replace. */
  def defaults: Map[String, String]

  protected def optionNames: Iterable[String]

  def columnsOfNoFiles: StructType = new StructType

  /**
   * Looks into every file, and throws a `UserError` if no way of reading them keeps every value.
   * Malformed records are left to the [[Survey]], which knows the mode and can name their lines.
   *
   * @param wanted without the columns of folders
   */
  def examine(files: NewFiles, options: Map[String, String], wanted: Wanted): Reading

  /** Spark ignores an option that it does not know. A name with a dot is a setting of Hadoop's. */
  final def requireKnown(options: Map[String, String]): Unit = {
    val known = (optionNames ++ FileIndexOptions.getAllOptions).map(lower).toSet
    for ((key, value) <- options) lower(key) match {
      case unknown if !known(unknown) && !unknown.contains('.') =>
        throw new UserError(
          s"the reader of $name has no option '$key'; check its spelling and --format"
        )
      case "mode" if !SourceFormat.Modes.exists(_.equalsIgnoreCase(value)) =>
        throw new UserError(
          s"unknown --option mode=$value; use one of ${SourceFormat.Modes.mkString(", ")}"
        )
      case EmptyRowsCsvFormat.KeepLinesKey | EmptyRowsCsvFormat.SkipRowsKey
          if value.toBooleanOption.isEmpty =>
        throw new UserError(s"unknown --option $key=$value; use true or false")
      case "carpool.files.are-new" =>
        throw new UserError(s"--option $key is now called --confirm-new")
      case "locale" if !SourceFormat.isLocale(value) =>
        throw new UserError(s"unknown --option locale=$value; write it like de or de-CH")
      case _ =>
    }
  }
}

private[load] object SourceFormat {
  private val Modes = Seq(SliceReader.Refuse, "DROPMALFORMED", "PERMISSIVE")

  def called(name: String): SourceFormat =
    Seq(ParquetSource, OrcSource, CsvSource, JsonSource, TextSource)
      .find(_.name == name)
      .getOrElse {
        throw new UserError(s"unknown format '$name'; use parquet, orc, csv, json or text")
      }

  /** Whether a malformed record stops the load. */
  def isStrict(options: Map[String, String]): Boolean =
    options.get("mode").forall(_.equalsIgnoreCase(SliceReader.Refuse))

  private def isLocale(tag: String) = {
    val language = Locale.forLanguageTag(tag).getLanguage
    language.nonEmpty && Locale.getAvailableLocales.exists(_.getLanguage == language)
  }
}
