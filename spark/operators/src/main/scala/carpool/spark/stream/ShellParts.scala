package carpool.spark.stream

import scala.collection.mutable

import carpool.spark.stream.ShellTokens.{Operator, Token, Word}

/** Finds the commands within a shell command, and what follows each. */
private[stream] object ShellParts {

  /**
   * A simple command, or a compound one such as a loop.
   *
   * @param opener the word that begins a compound command, or none for a simple one
   * @param programs the file names of all that it runs, such as `grep` for `env A=1 /bin/grep x`
   * @param follower the operator after it, or none if it is the last of its group
   */
  final case class Part(
      start: Int,
      end: Int,
      opener: Option[String],
      programs: Seq[String],
      follower: Option[String]
  )

  private val Openers = Set("(", "{", "if", "while", "until", "for", "case")
  private val Closers = Set(")", "}", "fi", "done", "esac")
  private val Dividers = Set("then", "elif", "else", "do", "!")

  /** The words that can come before a program's name. */
  private val Prefix = """(?s)\w+=.*|-.*|\d.*|env|command|exec|nice|time|timeout|stdbuf|busybox""".r

  /** Inner parts come first. There are none if the brackets do not match, which a shell refuses. */
  def of(command: String): Seq[Part] = {
    val parser = new Parser(ShellTokens.of(command).toList)
    if (parser.readList().isEmpty && !parser.lacksACloser) parser.parts.toSeq else Nil
  }

  private final class Parser(private var rest: List[Token]) {
    val parts = mutable.Buffer.empty[Part]
    var lacksACloser = false

    /** Reads commands up to the end, or up to a token that closes a group, which it gives. */
    def readList(): Option[Token] = {
      while (rest.nonEmpty && !Closers(rest.head.text)) rest match {
        case _ :: Token(Operator, "(", _, _) :: Token(Operator, ")", _, _) :: body => rest = body
        case first :: _ if first.text == ";;" => skipPatterns()
        case first :: _ if Openers(first.text) => readCompound(first)
        case first :: others if first.kind == Operator || Dividers(first.text) => rest = others
        case _ => readSimple()
      }
      rest.headOption
    }

    private def readSimple(): Unit = {
      val words = take(_.kind != Operator)
      val program = words.filter(_.kind == Word).map(_.text).find(!Prefix.matches(_))
      val name = program.map(_.filterNot("'\"\\".contains(_)).replaceAll("(?s).*/", ""))
      add(words.head.start, words.last.end, None, name.toSeq)
    }

    private def readCompound(opener: Token): Unit = {
      val earlierParts = parts.size
      rest = rest.tail
      if (opener.text == "for") {
        rest = rest.drop(1)
        take(_.text == "\n")
        if (rest.headOption.exists(_.text == "in")) take(_.kind != Operator)
      } else if (opener.text == "case") {
        rest = rest.drop(1).dropWhile(_.text != "in")
        skipPatterns()
      }
      readList() match {
        case None => lacksACloser = true
        case Some(closer) =>
          rest = rest.tail
          val end = (closer +: take(_.kind == ShellTokens.Redirection)).last.end
          add(
            opener.start,
            end,
            Some(opener.text),
            parts.drop(earlierParts).flatMap(_.programs).toSeq
          )
      }
    }

    /** From the `in` or `;;` of a `case` to the commands of its next branch, or to its end. */
    private def skipPatterns(): Unit = {
      rest = rest.drop(1).dropWhile(_.text == "\n")
      if (!rest.headOption.exists(_.text == "esac")) rest = rest.dropWhile(_.text != ")").drop(1)
    }

    private def add(start: Int, end: Int, opener: Option[String], programs: Seq[String]): Unit = {
      val isLast = rest.find(it => it.text != ";" && it.text != "\n").forall(_.text == ")")
      parts += Part(start, end, opener, programs, rest.headOption.filter(_ => !isLast).map(_.text))
    }

    private def take(belongs: Token => Boolean): List[Token] = {
      val (taken, others) = rest.span(belongs)
      rest = others
      taken
    }
  }
}
