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

  // Or a carriage return would end a line too, and be lost.
  val defaults: Map[String, String] = Map("linesep" -> "\n")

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
    }
    val reading = Reading(options, wanted.schema.filter(_.nonEmpty).getOrElse(columnsOfNoFiles))
    FolderValues.requireRepeated(files, reading, hasNulls = true)
    reading
  }
}
