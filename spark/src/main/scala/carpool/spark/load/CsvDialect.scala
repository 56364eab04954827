package carpool.spark.load

import java.io.{BufferedReader, InputStreamReader}
import java.util.Locale

import scala.jdk.CollectionConverters._
import scala.util.Using

import com.univocity.parsers.csv.CsvParser
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.csv.CSVOptions
import org.apache.spark.sql.execution.datasources.CodecStreams
import org.apache.spark.sql.types.StructType

/**
 * Finds the options that Spark's CSV reader needs and the user has not given.
 *
 * @param all the files, of which the first line speaks for all
 * @param chosen the user's options, with keys in lower case
 */
private final class CsvDialect(
    all: Iterator[Path],
    chosen: Map[String, String],
    conf: Configuration
) {
  import CsvDialect._

  // A gzipped file has bytes even if it has no lines.
  private val (firstName, firstLine) =
    all.flatMap(file => firstLineOf(file).map(file.getName -> _)).nextOption().getOrElse("" -> "")

  private val separator = Option.unless(chosen.contains("delimiter")) {
    val isTabbed = firstName.matches("(?i).*[.]tsv([.][a-z0-9]+)?")
    val unquoted = firstLine.replaceAll("\"[^\"]*\"", "")
    "sep" -> (if (isTabbed) "\t" else Separators.find(unquoted.contains).getOrElse(","))
  }

  private val firstFields = blaming(firstName) {
    val fields = new CsvParser(dialect(Doubled).asParserSettings).parseLine(firstLine)
    Option(fields).toSeq.flatten.map(Option(_).getOrElse("").toLowerCase(Locale.ROOT))
  }

  /**
   * Without columns to compare with, the first line is the header. With them, it is if at least
   * half of its fields are their names: taking it for one regardless would silently lose a row.
   */
  def options(columns: Option[StructType]): Map[String, String] = {
    val hasHeader =
      columns.forall(c => 2 * firstFields.map(_.trim).count(names(c).contains) >= firstFields.size)
    Map("header" -> hasHeader.toString, "escape" -> Doubled) ++ separator
  }

  /** Whether the first record is these columns' names, in any order. */
  def namesExactly(columns: StructType): Boolean = firstFields.sorted == names(columns).sorted

  /** Reads all of the files, since one quote anywhere can decide. Refuses one that is left open. */
  def quoting(files: Seq[Path]): Map[String, String] =
    if (chosen.get("multiline").exists(_.equalsIgnoreCase("false"))) Map.empty
    else {
      val tried = LazyList(Doubled, Backslash).map(escape => escape -> scan(files, escape))
      val (escape, found) = tried.find(_._2.forall(_.isRegular)).getOrElse {
        tried.minBy { case (_, each) =>
          (each.count(_.unclosedLine.nonEmpty), each.map(_.strays).sum)
        }
      }
      for ((file, quotes) <- files.zip(found); line <- quotes.unclosedLine)
        throw ReadErrors.unclosedQuote(file.toString, line)
      Map("escape" -> escape, "multiline" -> found.exists(_.spansLines).toString)
    }

  private def firstLineOf(file: Path): Option[String] = {
    val comment = chosen.get("comment").filter(_.nonEmpty)
    def isRecord(line: String) = line.trim.nonEmpty && !comment.exists(line.startsWith)
    val first = reading(file)(_.lines.iterator.asScala.find(isRecord))
    if (first.exists(line => line.startsWith(UnreadUtf16Mark) && line.contains(0.toChar)))
      throw ReadErrors.utf16(file.toString)
    first
  }

  private def scan(files: Seq[Path], escape: String): Seq[CsvQuoting] = {
    val settings = dialect(escape)
    files.asJava.parallelStream.map(reading(_)(CsvQuoting.of(_, settings))).toList.asScala.toSeq
  }

  private def dialect(escape: String) =
    new CSVOptions(Map("escape" -> escape) ++ separator ++ chosen, false, "UTC")

  private def reading[T](file: Path)(read: BufferedReader => T): T = blaming(file.toString) {
    Using.resource(CodecStreams.createInputStream(conf, file)) { in =>
      val encoding = chosen.get("encoding").orElse(chosen.get("charset")).getOrElse("UTF-8")
      val text = new BufferedReader(new InputStreamReader(in, encoding))
      text.mark(1)
      if (text.read() != ByteOrderMark) text.reset()
      read(text)
    }
  }
}

private object CsvDialect {
  private val ByteOrderMark = 0xfeff

  /** Its two bytes, read as UTF-8. */
  private val UnreadUtf16Mark = 0xfffd.toChar.toString * 2

  /** The first of these that the first line has. */
  private val Separators = Seq(",", "\t", ";", "|")

  /** A quote inside quotes, as RFC 4180 and nearly all programs write it, and as Spark does. */
  private val Doubled = "\""
  private val Backslash = "\\"

  private def names(columns: StructType) = columns.names.toSeq.map(_.toLowerCase(Locale.ROOT))

  private def blaming[T](file: String)(step: => T): T =
    try step
    catch { case ReadErrors.BadFile(e) => throw ReadErrors.unreadable(file, e) }
}
