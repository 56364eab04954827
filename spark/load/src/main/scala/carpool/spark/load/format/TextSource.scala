package carpool.spark.load.format

import java.nio.charset.StandardCharsets.UTF_8

import org.apache.spark.sql.execution.datasources.FileFormat
import org.apache.spark.sql.execution.datasources.text.TextFileFormat
import org.apache.spark.sql.types.{StringType, StructType}

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/** `--format text`. Spark keeps each line's bytes as they are, and never decodes them. */
private[load] object TextSource extends SourceFormat {
  val name = "text"

  def reader: FileFormat = new TextFileFormat

  val defaults: Map[String, String] = Map.empty

  protected def optionNames: Iterable[String] =
    Seq("wholeText", "lineSep", "encoding", "compression")

  override def columnsOfNoFiles: StructType = new StructType().add("value", StringType)

  def examine(files: NewFiles, options: Map[String, String], wanted: Wanted): Reading = {
    val advice = "convert it to UTF-8, or give --format csv"
    for (charset <- TextFile.charsetOf(options) if charset != UTF_8)
      throw new UserError(s"--format text cannot decode a file in ${charset.name}; $advice")
    files.map { file =>
      val text = new TextFile(file, UTF_8, files.conf)
      text.requireUnpacked()
      if (text.isUtf16Text)
        throw new UserError(s"${ReadErrors.shown(file.toString)} is in UTF-16; $advice")
      if (!options.get("wholetext").exists(_.toBoolean)) text.requireUncut(options.get("linesep"))
      for (ending <- text.otherLineEnding if !options.contains("linesep"))
        throw new UserError(
          s"${ReadErrors.shown(file.toString)} ends its lines with $ending; give --option " +
            s"lineSep=$$'$ending', or lineSep=$$'\\n' to keep the carriage returns in the values"
        )
    }
    // Or a carriage return within a line would end it, and be lost.
    val exact = Map("linesep" -> "\n") ++ options
    val reading = Reading(exact, wanted.schema.filter(_.nonEmpty).getOrElse(columnsOfNoFiles))
    FolderValues.requireRepeated(files, reading, hasNulls = true)
    reading
  }
}
