package carpool.spark.load.format

import java.io.Reader

import org.apache.spark.sql.catalyst.csv.CSVOptions

/**
 * What a CSV file's quotes and line endings come to under one choice of escape. Spark's parser makes
 * some value of any quotes at all, so a wrong escape, or a line break that it wasn't told of, would
 * give wrong rows and no error.
 *
 * @param spanningLine where the first value starts that has a line break
 * @param hasLooseQuotes whether a value that is not quoted has a quote, which Spark keeps
 * @param brokenLine the first line on which a value goes on after its closing quote
 * @param unclosedLine where the first value starts that runs past its line and never ends properly
 * @param hasEscapes whether a quoted value has a backslash before another, or before a quote
 * @param hasLoneBackslash whether one has any other backslash, which Spark never writes
 * @param hasQuotedNul whether one has the character NUL
 * @param firstBreak the file's first line ending, which may be inside a value
 * @param recordEnds the line endings that are outside values
 * @param hasBlankRecord whether a line has nothing but separators and white space, as `\t\t` has
 * @param leadingEmptyLine the first line before any record that has nothing but white space
 * @param emptyLine the first line after a record that has nothing but white space
 * @param emptyRow the first line that has separators, and no value but white space
 */
private[load] final case class CsvQuoting(
    spanningLine: Option[Long],
    hasLooseQuotes: Boolean,
    brokenLine: Option[Long],
    unclosedLine: Option[Long],
    hasEscapes: Boolean,
    hasLoneBackslash: Boolean,
    hasQuotedNul: Boolean,
    firstBreak: Option[String],
    recordEnds: Set[String],
    hasBlankRecord: Boolean,
    leadingEmptyLine: Option[Long],
    emptyLine: Option[Long],
    emptyRow: Option[Long]
) {
  def isReadable: Boolean = brokenLine.isEmpty && unclosedLine.isEmpty

  def isRegular: Boolean = isReadable && !hasLooseQuotes
}

private[load] object CsvQuoting {
  private val End = -1

  /** Reads all of the text. */
  def of(text: Reader, dialect: CSVOptions): CsvQuoting = new Scan(text, dialect).run()

  private final class Scan(text: Reader, dialect: CSVOptions) {
    private val (quote, escape, separator) = (dialect.quote, dialect.escape, dialect.delimiter)

    /** What ends a record, if the user has named something other than a line break. */
    private val terminator = dialect.lineSeparator.filterNot(_.exists("\r\n".contains(_))).orNull

    private val buffer = new Array[Char](1 << 16)
    private var position = 0
    private var limit = 0
    private var line = 1L
    private var isBlank = true
    private var hasRecords = false
    private var hasValue = false

    private var spanningLine, brokenLine, unclosedLine, leadingEmptyLine, emptyLine, emptyRow =
      Option.empty[Long]
    private var hasLooseQuotes, hasEscapes, hasLoneBackslash, hasQuotedNul, hasBlankRecord = false
    private var firstBreak = Option.empty[String]
    private var recordEnds = Set.empty[String]

    def run(): CsvQuoting = {
      while (peek != End) {
        if (dialect.isCommentSet && peek == dialect.comment) while (!atLineEnd) take()
        else record()
        if (terminator != null) terminator.foreach(char => if (peek == char) take())
        else if (peek != End) recordEnds += lineBreak()
      }
      CsvQuoting(
        spanningLine,
        hasLooseQuotes,
        brokenLine,
        unclosedLine,
        hasEscapes,
        hasLoneBackslash,
        hasQuotedNul,
        firstBreak,
        recordEnds,
        hasBlankRecord,
        leadingEmptyLine,
        emptyLine,
        emptyRow
      )
    }

    private def record(): Unit = {
      isBlank = true
      hasValue = false
      value()
      val hasSeparator = !atLineEnd
      while (!atLineEnd) {
        separator.foreach(char => if (peek == char) take())
        value()
      }
      if (isBlank && !hasSeparator) {
        if (hasRecords) emptyLine = emptyLine.orElse(Some(line))
        else leadingEmptyLine = leadingEmptyLine.orElse(Some(line))
      } else {
        hasRecords = true
        hasBlankRecord ||= isBlank
        if (hasSeparator && !hasValue) emptyRow = emptyRow.orElse(Some(line))
      }
    }

    private def value(): Unit = {
      if (dialect.ignoreLeadingWhiteSpaceInRead) skipSpaces()
      if (peek == quote && quote != 0) quoted()
      while (!atValueEnd) {
        val char = take()
        hasValue ||= char > ' '
        hasLooseQuotes ||= char == quote && quote != 0
      }
    }

    private def quoted(): Unit = {
      val firstLine = line
      var isClosed = false
      take()
      while (!isClosed && peek != End)
        if (peek == '\n' || peek == '\r') lineBreak()
        else {
          val char = take()
          if (char == escape && (peek == quote || peek == escape)) take()
          else if (char == '\\') backslash()
          else if (char == 0) hasQuotedNul = true
          else isClosed = char == quote
          hasValue ||= !isClosed
        }
      skipSpaces()
      if (isClosed && atValueEnd) {
        if (line > firstLine && spanningLine.isEmpty) spanningLine = Some(firstLine)
      } else if (isClosed && line == firstLine) brokenLine = brokenLine.orElse(Some(line))
      else unclosedLine = unclosedLine.orElse(Some(firstLine))
    }

    private def backslash(): Unit = {
      if (peek == '\\' || peek == quote) hasEscapes = true else hasLoneBackslash = true
      if (peek == '\\') take()
    }

    private def lineBreak(): String = {
      val ending =
        if (take() == '\n') "\n"
        else if (peek != '\n') "\r"
        else {
          take()
          "\r\n"
        }
      line += 1
      if (firstBreak.isEmpty) firstBreak = Some(ending)
      ending
    }

    private def skipSpaces(): Unit = while (peek == ' ' && !atValueEnd) take()

    private def atValueEnd = atLineEnd || peek == separator.charAt(0)

    private def atLineEnd =
      peek == End || (if (terminator == null) peek == '\n' || peek == '\r'
                      else peek == terminator(0))

    private def peek: Int = {
      if (position == limit) {
        position = 0
        limit = text.read(buffer)
      }
      if (limit == End) End else buffer(position)
    }

    private def take(): Int = {
      val char = peek
      position += 1
      if (char > ' ') isBlank = false
      char
    }
  }
}
