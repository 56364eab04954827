package carpool.spark.load

import java.io.Reader

import org.apache.spark.sql.catalyst.csv.CSVOptions

/**
 * What a CSV file's quotes come to under one choice of escape. Spark's parser makes some value of
 * any quotes at all, so a wrong escape, or a line break that it wasn't told of, would give wrong
 * rows and no error.
 *
 * @param strays quotes that neither open nor close a value, and are not escaped
 * @param unclosedLine where the first value starts that runs past its line and never ends properly
 */
private final case class CsvQuoting(spansLines: Boolean, strays: Long, unclosedLine: Option[Long]) {
  def isRegular: Boolean = strays == 0 && unclosedLine.isEmpty
}

private object CsvQuoting {
  private val End = -1

  def of(text: Reader, dialect: CSVOptions): CsvQuoting = new Scan(text, dialect).run()

  private final class Scan(text: Reader, dialect: CSVOptions) {
    private val (quote, escape, separator) = (dialect.quote, dialect.escape, dialect.delimiter)
    private val buffer = new Array[Char](1 << 16)
    private var position = 0
    private var limit = 0
    private var line = 1L
    private var spansLines = false
    private var strays = 0L
    private var unclosedLine = Option.empty[Long]

    def run(): CsvQuoting = {
      while (peek != End && unclosedLine.isEmpty) {
        if (dialect.isCommentSet && peek == dialect.comment) while (!atLineEnd) take()
        else {
          value()
          while (!atLineEnd) {
            separator.foreach(char => if (peek == char) take())
            value()
          }
        }
        take()
      }
      CsvQuoting(spansLines, strays, unclosedLine)
    }

    private def value(): Unit = {
      if (dialect.ignoreLeadingWhiteSpaceInRead) skipSpaces()
      if (peek == quote) quoted()
      while (!atValueEnd) if (take() == quote) strays += 1
    }

    private def quoted(): Unit = {
      val firstLine = line
      var isClosed = false
      take()
      while (!isClosed && peek != End) {
        val char = take()
        if (char == escape && (peek == quote || peek == escape)) take()
        else isClosed = char == quote
      }
      skipSpaces()
      if (isClosed && atValueEnd) spansLines ||= line > firstLine
      else if (isClosed && line == firstLine) strays += 1
      else unclosedLine = Some(firstLine)
    }

    private def skipSpaces(): Unit = while (peek == ' ' && !atValueEnd) take()

    private def atValueEnd = atLineEnd || peek == separator.charAt(0)

    private def atLineEnd = peek == '\n' || peek == '\r' || peek == End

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
      if (char == '\n' || char == '\r' && peek != '\n') line += 1
      char
    }
  }
}
