package carpool.spark.stream

import carpool.spark.stream.ShellParts.Part
import carpool.spark.stream.ShellTokens.{Operator, Token, Word}

/** What a shell script does with the statuses of its commands, and which other scripts it runs. */
private[stream] final class ShellScript(val text: String) {
  import ShellScript._

  val tokens: IndexedSeq[Token] = ShellTokens.of(text).toIndexedSeq
  val parts: Seq[Part] = ShellParts.of(text)

  private val tokenAt = tokens.map(_.start).zipWithIndex.toMap
  private val tokenUpTo = tokens.map(_.end).zipWithIndex.toMap

  /** The outermost, since inner parts come first. */
  private val partAt = parts.map(it => it.start -> it).toMap

  def tokensOf(part: Part): Seq[Token] = tokens.slice(tokenAt(part.start), tokenUpTo(part.end) + 1)

  private def before(part: Part) = tokens.view.take(tokenAt(part.start)).reverse.map(_.text)
  private def after(part: Part) = tokens.view.drop(tokenUpTo(part.end) + 1)

  /** Its program and the arguments, or nothing for a compound command. */
  def callOf(part: Part): Seq[Token] = if (part.opener.nonEmpty) Nil
  else
    tokensOf(part)
      .filter(_.kind == Word)
      .dropWhile(word => !part.programs.contains(ShellParts.fileNameIn(word.text)))

  def hasATimeout(part: Part): Boolean = part.opener.isEmpty &&
    tokensOf(part).exists(word => ShellParts.fileNameIn(word.text) == "timeout")

  /**
   * Whether the script goes on without a look at the status of the part, or of the pipeline that the
   * part feeds. The last command of a group only passes its status on.
   */
  def ignoresStatusOf(part: Part, ignoresLast: Boolean): Boolean = {
    val next = after(part).dropWhile(it => Set(";", "\n", "|", "|&")(it.text))
    if (part.feedsAPipe)
      next.headOption.flatMap(it => partAt.get(it.start)).exists(ignoresStatusOf(_, ignoresLast))
    else
      !isAFunctionsBody(part) && next.headOption.fold(ignoresLast) { first =>
        val command = next.takeWhile(_.kind != Operator).map(_.text).mkString(" ")
        !TakesAStatus(first.text) && WatchedCommand.ReadsAStatus.findFirstIn(command).isEmpty
      }
  }

  private def isAFunctionsBody(part: Part) =
    before(part).dropWhile(_ == "\n").take(2).toSeq match {
      case Seq(")", "(") | Seq(_, "function") => true
      case _ => false
    }

  /**
   * False if added text might change what the script does: it reads its own text, kills its own
   * commands, or has syntax that [[ShellTokens]] cannot follow.
   */
  lazy val mayBeChanged: Boolean = {
    val programs = parts.flatMap(_.programs).toSet
    val kills = programs("pkill") || programs("killall") ||
      programs("kill") && tokens.exists(_.text == "&")
    val looksAtItself = tokens.zip(tokens.drop(1)).exists { case (first, second) =>
      OwnName.matches(second.text) && !BeforeOwnName.matches(first.text) ||
      first.text == "(" && second.text == "(" && first.end == second.start
    }
    parts.nonEmpty && parts.forall(endsCleanly) && !kills && !looksAtItself && !hasDataAtItsEnd &&
    Delicate.findFirstIn(text).isEmpty && !tokens.exists(it => isHardToRead(it.text))
  }

  /** Anything else after a command means that it has been misread. */
  private def endsCleanly(part: Part) = after(part).headOption.forall { next =>
    if (next.kind == Operator) next.text != "(" else next.text == "done" || TakesAStatus(next.text)
  }

  private def hasDataAtItsEnd = parts.exists { part =>
    val ends =
      part.opener.isEmpty && (part.programs == Seq("exit") ||
        part.programs.nonEmpty && tokensOf(part).head.text == "exec")
    ends && part.follower.exists(Set(";", "\n")) &&
    !before(part).find(_ != "\n").exists(Set("&&", "||", "|")) &&
    !parts.exists(group => group.start < part.start && part.end < group.end)
  }
}

private object ShellScript {
  private val TakesAStatus = "&& || & } ) ;; then do elif else fi esac return".split(' ').toSet

  private val OwnName = """(\w+=|\d*<\s*)?"?\$\{?(0|BASH_SOURCE(\[0])?)}?"?""".r
  private val BeforeOwnName = """dirname|basename|readlink|realpath|echo|-f|--""".r

  /** Each would show the added commands, or run them where their functions are unknown. */
  private val Delicate =
    """\b(export|declare|typeset|set) +-\w*f\b|\bset +-\w*a|\ballexport\b|\balias |\btrap .*\b(ERR|DEBUG|RETURN)\b|\$\{?_\b|BASH_SUBSHELL|\bcompgen\b|\b(declare|typeset) +-\w*F|\$'[^']*\\'""".r

  private val InSubstitution = """<<(?!<)|(^|\s)#|\bcase\s""".r

  /** A subshell has no jobs, and an array's subscript may hold blanks and operators. */
  private val InWord = """(?<![\w/.$-])jobs(?![\w/.=-])|^\w+\[[^\]]*$""".r

  private def isHardToRead(word: String) =
    InWord.findFirstIn(word).nonEmpty || ShellTokens.substitutionsIn(word).exists {
      case (start, end) => InSubstitution.findFirstIn(word.slice(start, end)).nonEmpty
    }
}
