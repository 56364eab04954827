package carpool.spark.load

import java.nio.charset.StandardCharsets.UTF_8
import java.util.Locale

import scala.util.Using
import scala.util.control.NonFatal

import com.univocity.parsers.csv.CsvParser
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.FileStatus
import org.apache.spark.sql.catalyst.csv.CSVOptions
import org.apache.spark.sql.execution.datasources.CodecStreams
import org.apache.spark.sql.types.StructType

/**
 * What the start of the first CSV file says about all of them.
 *
 * @param firstFields of its first record, in lower case
 */
private final class CsvSample(dialect: Map[String, String], firstFields: Seq[String]) {

  /**
   * Without columns to compare with, the first line is the header. With them, it is if at least
   * half of its fields are their names: taking it for one regardless would silently lose a row.
   */
  def options(columns: Option[StructType]): Map[String, String] = {
    val hasHeader =
      columns.forall(c => 2 * firstFields.map(_.trim).count(names(c).contains) >= firstFields.size)
    dialect + ("header" -> hasHeader.toString)
  }

  /** Whether the first record is these columns' names, in any order. */
  def namesExactly(columns: StructType): Boolean = firstFields.sorted == names(columns).sorted

  private def names(columns: StructType) = columns.names.toSeq.map(_.toLowerCase(Locale.ROOT))
}

private object CsvSample {
  private val SampleBytes = 1 << 20
  private val ByteOrderMark = 0xfeff.toChar.toString

  /** A quote escaped as Spark writes it. Nearly all other programs double it, as RFC 4180 says. */
  private val BackslashedQuote = """\\"[^",\t\r\n]""".r

  /** @param chosen the user's options, with keys in lower case */
  def of(file: FileStatus, chosen: Map[String, String], conf: Configuration): CsvSample =
    try {
      val text = Using.resource(CodecStreams.createInputStream(conf, file.getPath)) { in =>
        new String(in.readNBytes(SampleBytes), chosen.getOrElse("encoding", UTF_8.name))
      }
      val isTabbed = file.getPath.getName.matches("(?i).*[.]tsv([.][a-z0-9]+)?")
      val dialect =
        Map("escape" -> (if (BackslashedQuote.findFirstIn(text).isEmpty) "\"" else "\\")) ++
          Option.when(isTabbed && !chosen.contains("delimiter"))("sep" -> "\t")
      val parser = new CsvParser(new CSVOptions(dialect ++ chosen, false, "UTC").asParserSettings)
      val lines = text.stripPrefix(ByteOrderMark).linesIterator.filter(_.trim.nonEmpty)
      val first = lines.flatMap(line => Option(parser.parseLine(line))).nextOption()
      val fields = first.toSeq.flatten.map(field => Option(field).getOrElse(""))
      new CsvSample(dialect, fields.map(_.toLowerCase(Locale.ROOT)))
    } catch { case NonFatal(e) => throw ReadErrors.unreadable(file.getPath.toString, e) }
}
