package carpool.spark.load.format

import java.nio.charset.StandardCharsets.UTF_8

import scala.jdk.CollectionConverters._

import com.univocity.parsers.csv.CsvParser
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.csv.CSVOptions

import carpool.metadata.common.UserError
import carpool.spark.hadoop.ReadErrors

/**
 * Finds the separator, escape and line ending that Spark's CSV reader needs and the user has not
 * given. One reader reads all of the files, so they are refused if no choice suits each of them.
 *
 * @param chosen the options so far, with keys in lower case
 */
private[load] final class CsvDialect(files: NewFiles, chosen: Map[String, String]) {
  import CsvDialect._

  private val charset = TextFile.charsetOf(chosen).getOrElse(UTF_8)
  private val isStrict = SourceFormat.isStrict(chosen)
  private val keepsEmptyLines = EmptyRowsCsvFormat.keepsEmptyLines(chosen)

  files.map { file =>
    textOf(file).requireUnpacked()
    textOf(file).requireCharset()
    textOf(file).requireUncut(chosen.get("linesep"))
  }

  private val separator = Option.unless(chosen.contains("delimiter") || chosen.contains("sep")) {
    // A gzipped file has bytes even if it has no lines.
    val starts = files.paths.iterator.map(file => file -> firstLinesOf(file))
    "sep" -> starts.find(_._2.nonEmpty).fold(",") { case (file, lines) => separatorOf(file, lines) }
  }

  private val (escape, scans) = chooseEscape()

  private val isMultiLine = {
    // Spark drops a line of white space, unless it reads with multiLine.
    val isNeeded = TextFile.isWide(charset) && !chosen.contains("linesep") ||
      scans.exists(scan => scan.spanningLine.nonEmpty || scan.hasBlankRecord)
    if (chosen.contains("multiline")) dialect(escape).multiLine else isNeeded || keepsEmptyLines
  }
  requireSoundQuotes()

  /** The options that were given, and those that were found. */
  val options: Map[String, String] =
    Map(
      "escape" -> escape,
      "multiline" -> isMultiLine.toString
    ) ++ separator ++ lineEnding ++ escapeOfEscape ++ chosen

  /** The first record of each file that has one. */
  def firstRecords: Seq[(Path, Seq[String])] =
    files.map(file => firstRecord(textOf(file), options).map(file -> _)).flatten

  def leadingRecordsOf(file: Path, count: Int): Seq[Seq[String]] =
    ReadErrors.blaming(file.toString)(leadingRecords(textOf(file), options, count))

  /** For files of one column, in which an empty line may be a row with a null. Spark drops it. */
  def requireNoEmptyLines(hasHeader: Boolean): Unit =
    if (isStrict && !chosen.contains(EmptyRowsCsvFormat.KeepLinesKey))
      refuse(scan => scan.leadingEmptyLine.filterNot(_ => hasHeader).orElse(scan.emptyLine)) {
        "it is empty, and in a file of one column that may be a row; give --option " +
          s"${EmptyRowsCsvFormat.KeepLinesKey}=true to load each such line as a NULL, or =false to leave " +
          "them out, as --option mode=DROPMALFORMED does too"
      }

  /** A spreadsheet writes a blank row just as other programs write a row of nulls. Spark writes no blank ones. */
  def requireNoEmptyRows(): Unit =
    if (isStrict && !chosen.contains(EmptyRowsCsvFormat.SkipRowsKey))
      for (
        (file, scan) <- files.paths.zip(scans); line <- scan.emptyRow if !CsvHeader.isSparks(file)
      )
        throw new UserError(
          s"${shown(file)}, line $line: it has only separators, which may be a blank row of a " +
            s"spreadsheet; give --option ${EmptyRowsCsvFormat.SkipRowsKey}=true to leave such rows " +
            "out, or =false to load each as a row of NULLs"
        )

  /** A reader that keeps empty lines would take the first for the header. */
  def requireHeaderOnFirstLine(): Unit =
    refuse(_.leadingEmptyLine)("it is empty, and comes before the header; delete it")

  /** Reads all of the files, since one quote anywhere can decide. */
  private def chooseEscape(): (String, Seq[CsvQuoting]) = {
    def scan(escape: String) = {
      val settings = dialect(escape)
      escape -> files.map(textOf(_).read(CsvQuoting.of(_, settings)))
    }
    val doubled = chosen.get("quote").filter(_.nonEmpty).getOrElse("\"")
    val first = scan(chosen.getOrElse("escape", doubled))
    lazy val second = scan(Backslash)
    def mayBeSparks(scan: CsvQuoting) = scan.hasEscapes && !scan.hasLoneBackslash
    if (chosen.contains("escape") || !first._2.exists(_.hasEscapes)) first
    else if (first._2.forall(_.isRegular) && !first._2.exists(mayBeSparks)) first
    else {
      // A file speaks for an escape if it is sounder with that one than with the other.
      def rank(scan: CsvQuoting) = if (scan.isRegular) 2 else if (scan.isReadable) 1 else 0
      val each = files.paths.lazyZip(first._2).lazyZip(second._2).toSeq
      val forFirst = each.collectFirst {
        case (file, one, other) if rank(one) > rank(other) => file
        case (file, one, other) if rank(one) == rank(other) && one.hasLoneBackslash => file
      }
      val forSecond = each.collectFirst {
        case (file, one, other) if rank(other) > rank(one) => file
      }
      (forFirst, forSecond) match {
        case (Some(one), Some(other)) => throw twoEscapes(one, other)
        case (None, Some(_)) => second
        case (None, None) if first._2.forall(_.isReadable) =>
          throw unknownEscape(files.paths(first._2.indexWhere(_.hasEscapes)))
        case _ => first
      }
    }
  }

  private def requireSoundQuotes(): Unit = {
    val otherwise = "correct the line, or give --option quote= if quotes mean nothing in this file"
    if (isStrict || !chosen.contains("multiline") || isMultiLine)
      refuse(_.unclosedLine)(s"malformed record, whose quote is not closed; $otherwise")
    if (isStrict && !chosen.contains("unescapedquotehandling"))
      refuse(_.brokenLine)(s"malformed record, with a quote that is not escaped; $otherwise")
    if (isStrict && !isMultiLine)
      refuse(_.spanningLine)("a quoted value has a line break; leave out --option multiLine=false")
    if (!isMultiLine && keepsEmptyLines)
      throw new UserError("empty lines cannot be kept with --option multiLine=false")
    if (!isMultiLine && TextFile.isWide(charset) && !chosen.contains("linesep"))
      throw new UserError(s"a file in ${charset.name} cannot be read with --option multiLine=false")
  }

  /** Where quotes are doubled, the parser takes NUL for this character by default, and may drop it. */
  private def escapeOfEscape: Option[(String, String)] =
    Option.when(scans.exists(_.hasQuotedNul) && escape == s"${dialect(escape).quote}") {
      "chartoescapequoteescaping" -> escape
    }

  /** With `multiLine`, Spark reliably ends records only at whatever ends a file's first line. */
  private def lineEnding: Option[(String, String)] = {
    def isMisread(scan: CsvQuoting) = !scan.recordEnds.subsetOf(scan.firstBreak.toSet)
    val misread = scans.indexWhere(isMisread)
    Option.when(isMultiLine && misread >= 0 && !chosen.contains("linesep")) {
      val endings = scans.flatMap(_.recordEnds).toSet
      if (endings.size > 1)
        throw new UserError(
          s"${shown(files.paths(misread))} ends its lines in more than one way, which cannot be " +
            "read in a load whose values have line breaks; convert its line endings, or if its " +
            "own values have no line breaks, add it by itself with --append"
        )
      "linesep" -> endings.head
    }
  }

  private def refuse(lineOf: CsvQuoting => Option[Long])(problem: String): Unit =
    for ((file, scan) <- files.paths.zip(scans); line <- lineOf(scan))
      throw new UserError(s"${shown(file)}, line $line: $problem")

  /** The first few records, without their quoted values. */
  private def firstLinesOf(file: Path): Seq[String] = {
    val comment = chosen.get("comment").filter(_.nonEmpty)
    def isRecord(line: String) = line.trim.nonEmpty && !comment.exists(line.startsWith)
    val start = new StringBuilder
    ReadErrors.blaming(file.toString)(textOf(file).read { text =>
      val lines = text.lines.iterator.asScala.filter(isRecord).take(SampledLines)
      while (start.length < SampledChars && lines.hasNext) start ++= lines.next() += '\n'
    })
    QuotedValue.replaceAllIn(start, "").linesIterator.toSeq
  }

  private def dialect(escape: String) =
    new CSVOptions(Map("escape" -> escape) ++ separator ++ chosen, false, "UTC")

  private def textOf(file: Path) = new TextFile(file, charset, files.conf)
}

private[load] object CsvDialect {

  /** The first of these that the first line has. */
  private val Separators = Seq(",", "\t", ";", "|")

  private val SampledLines = 20
  private val SampledChars = 1 << 16
  private val QuotedValue = "(?<![^,;|\\s])(?:\"[^\"]*\")++".r

  /** Spark's escape. RFC 4180 and nearly all other programs write a quote inside quotes twice. */
  private val Backslash = "\\"

  /** @param options all of the reader's, with keys in lower case */
  def firstRecord(file: TextFile, options: Map[String, String]): Option[Seq[String]] =
    leadingRecords(file, options, 1).headOption

  private def leadingRecords(
      file: TextFile,
      options: Map[String, String],
      count: Int
  ): Seq[Seq[String]] = {
    val settings = new CSVOptions(options + ("multiline" -> "true"), false, "UTC")
    val isMultiLine = new CSVOptions(options, false, "UTC").multiLine
    val parser = new CsvParser(settings.asParserSettings)
    def isRecord(fields: Array[String]) =
      isMultiLine || fields.length > 1 || fields.exists(f => f != null && f.trim.nonEmpty)
    val first = file.read { text =>
      parser.beginParsing(text)
      try
        Iterator
          .continually(parser.parseNext())
          .takeWhile(_ != null)
          .filter(isRecord)
          .take(count)
          .toList
      finally parser.stopParsing()
    }
    first.map(_.toSeq.map(Option(_).getOrElse("")))
  }

  private def shown(file: Path) = ReadErrors.shown(file.toString)

  /** With the heading `id;price, net`, the row `1;7,25` would fit a comma too. */
  private def separatorOf(file: Path, lines: Seq[String]): String =
    if (file.getName.matches("(?i).*[.]tsv([.][a-z0-9]+)?")) "\t"
    else {
      val candidates = Separators.filter(lines.head.contains)
      def fits(separator: String) = lines.map(_.count(_ == separator.head)).distinct.size == 1
      for (other <- candidates.drop(1).find(fits) if lines.size > 1) {
        val (one, another) = (candidates.head.replace("\t", "\\t"), other.replace("\t", "\\t"))
        throw new UserError(
          s"${shown(file)} may be separated by '$one' or by '$another'; give --option sep='$one' " +
            s"or --option sep='$another'"
        )
      }
      candidates.headOption.getOrElse(",")
    }

  private def twoEscapes(doubling: Path, escaping: Path) = new UserError(
    s"${shown(escaping)} escapes with a backslash inside quotes, and ${shown(doubling)} does not; " +
      "load the files of one kind, and add the others with --append"
  )

  private def unknownEscape(file: Path) = new UserError(
    s"${shown(file)} has backslashes inside quotes that may or may not be escapes; give " +
      "--option escape='\\' if Spark wrote it, and otherwise --option escape='\"'"
  )
}
