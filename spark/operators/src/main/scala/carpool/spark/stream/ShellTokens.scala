package carpool.spark.stream

import scala.annotation.tailrec
import scala.collection.mutable
import scala.util.matching.Regex

/** Splits a shell command into words and operators. Comments and here-documents are left out. */
private[stream] object ShellTokens {
  sealed trait Kind

  /** With all its quotes and substitutions, whose own commands are not looked at. */
  case object Word extends Kind

  /** With its target. */
  case object Redirection extends Kind
  case object Operator extends Kind

  final case class Token(kind: Kind, text: String, start: Int, end: Int)

  // Where /bin/sh is Bash, it has a few more forms than POSIX.
  private val Blanks = """(?:[ \t]|\\\n|#[^\n]*)+""".r
  private val Redirect = """(?:\d*(?:<<<|<<-?|>>|<[&>]|>[&|]|[<>](?!\())|&>>?)[ \t]*""".r
  private val HereDocument = """(?s)\d*<<(-?)[ \t]*([^<].*)""".r
  private val Separator = """&&|\|[|&]?|;;|[&;()\n]""".r
  private val DoubleBrackets = """(?s)\[\[\s.*?\s\]\]""".r
  private val BeforeParenthesis = """[<>]\(|\w+\+?=\(|\((?=\([^()]*\)\))""".r

  def of(command: String): Seq[Token] = {
    val tokens = mutable.Buffer.empty[Token]
    val delimiters = mutable.Queue.empty[Regex]
    var at = 0
    def endOf(form: Regex) = {
      val matcher = form.pattern.matcher(command).region(at, command.length)
      Option.when(matcher.lookingAt)(matcher.end)
    }
    def word(from: Int) = skip(command, from, " \t\n|&;()<>", isQuoted = false)
    def next: (Kind, Int) = endOf(Redirect)
      .map(end => Redirection -> word(end))
      .orElse(endOf(BeforeParenthesis).map(end => Word -> word(after(command, end, ')'))))
      .orElse(endOf(DoubleBrackets).map(Word -> _))
      .orElse(endOf(Separator).map(Operator -> _))
      .getOrElse(Word -> word(at))

    at = endOf(Blanks).getOrElse(at)
    while (at < command.length) {
      val (kind, end) = next
      tokens += Token(kind, command.substring(at, end), at, end)
      at = end
      tokens.last.text match {
        case HereDocument(dash, delimiter) if kind == Redirection =>
          val line = Regex.quote(delimiter.filterNot("'\"\\".contains(_)))
          delimiters += s"(?ms).*?^${if (dash.isEmpty) "" else "\t*"}$line$$\n?".r
        case "\n" => delimiters.removeAll().foreach(it => at = endOf(it).getOrElse(command.length))
        case _ =>
      }
      at = endOf(Blanks).getOrElse(at)
    }
    tokens.toSeq
  }

  /** The place of the first of `stops` that is neither quoted nor within a substitution. */
  @tailrec private def skip(text: String, at: Int, stops: String, isQuoted: Boolean): Int =
    if (at >= text.length || stops.contains(text(at))) at.min(text.length)
    else {
      val next = text(at) match {
        case '\\' => at + 2
        case _ if stops == "`" => at + 1
        case '\'' if !isQuoted =>
          Some(text.indexOf('\'', at + 1)).filter(_ >= 0).fold(text.length)(_ + 1)
        case '"' => after(text, at + 1, '"', isQuoted = true)
        case '`' => after(text, at + 1, '`')
        case '$' if text.startsWith("(", at + 1) => after(text, at + 2, ')')
        case '$' if text.startsWith("{", at + 1) => after(text, at + 2, '}', isQuoted)
        case '(' if stops == ")" => after(text, at + 1, ')')
        case _ => at + 1
      }
      skip(text, next, stops, isQuoted)
    }

  private def after(text: String, from: Int, closer: Char, isQuoted: Boolean = false): Int =
    skip(text, from, closer.toString, isQuoted) + 1
}
