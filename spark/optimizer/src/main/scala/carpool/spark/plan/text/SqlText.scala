package carpool.spark.plan.text

import scala.jdk.CollectionConverters._
import scala.util.matching.Regex

import carpool.metadata.common.UserError
import org.antlr.v4.runtime.{CharStreams, Token}
import org.antlr.v4.runtime.misc.Interval
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer

/** Splits SQL into statements and words, with Spark's own lexer. */
object SqlText {
  final case class Statement(text: String, line: Int) {

    /** The text after as many line breaks as make Spark's errors name the file's lines. */
    def atItsLine: String = "\n" * (line - 1) + text
  }

  /** A reference to one of the session's settings, whose name it captures. */
  val Variable: Regex = """\$\{(?:(?:hivevar|hiveconf|spark|sparkconf):)?([^}]+)}""".r

  /** What Spark's substitution would replace. It leaves a name with a prefix that it does not know. */
  val Reference: Regex =
    """(?i)\$\{(?:(?:hivevar|hiveconf|spark|sparkconf|env|system):|(?!\w+:))\S+?}""".r

  private val ByteOrderMark = 0xfeff.toChar.toString

  /** All but comments and spaces, by Spark's own lexer. Take their text from `text`, by their places. */
  def wordsOf(text: String): List[Token] = {
    // It knows keywords only in upper case. Changing one code point at a time keeps their places.
    val upper = text.codePoints.map(Character.toUpperCase(_)).toArray
    val lexer = new SqlBaseLexer(CharStreams.fromString(new String(upper, 0, upper.length)))
    lexer.removeErrorListeners()
    val tokens = lexer.getAllTokens.asScala.toList.filter(_.getChannel == Token.DEFAULT_CHANNEL)
    if (lexer.has_unclosed_bracketed_comment) throw new UserError("a /* comment is never closed")
    tokens
  }

  def wordTextsOf(text: String): List[String] = {
    val chars = CharStreams.fromString(text)
    wordsOf(text).map(word => chars.getText(Interval.of(word.getStartIndex, word.getStopIndex)))
  }

  /** The lexer's places count code points. */
  private[plan] def textOf(text: String, first: Int, last: Int): String =
    CharStreams.fromString(text).getText(Interval.of(first, last))

  /** A semicolon in a string or a comment ends no statement. */
  def statementsOf(script: String): Seq[Statement] = {
    val text = script.stripPrefix(ByteOrderMark)
    val chars = CharStreams.fromString(text)
    val tokens = wordsOf(text)
    val statements = List.unfold(tokens) { left =>
      val (statement, rest) = left.span(_.getType != SqlBaseLexer.SEMICOLON)
      Option.when(left.nonEmpty)(statement -> rest.drop(1))
    }
    statements.filter(_.nonEmpty).map { words =>
      val span = Interval.of(words.head.getStartIndex, words.last.getStopIndex)
      Statement(chars.getText(span), words.head.getLine)
    }
  }
}
