package carpool.spark.stream

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.spark.stream.ShellParts.Part

/**
 * Notices the failures that a shell's status hides: that of a command within a pipeline, and a
 * command in a list that a signal has killed. Either would lose lines.
 *
 * `pipefail` would not do. Not every /bin/sh has it, and it also fails a `grep` that matches nothing
 * and a command whose reader, such as `head`, needs no more.
 *
 * @param log a file that does not exist yet
 */
private[spark] final class WatchedCommand(command: String, log: Path) {
  import WatchedCommand._

  private val parts = ShellParts.of(command).toIndexedSeq

  /** What the shell should run in place of the command. */
  val text: String = {
    val insertions = parts.zipWithIndex.flatMap { case (part, number) =>
      val (before, after) =
        (wrapperOf(part, number, mayAnswerWithOne(part)) ++ wrapperInGroupOf(part)).toSeq.unzip
      Seq((part.start, -number, before.mkString), (part.end, number, after.reverse.mkString))
        .filter(_._3.nonEmpty)
    }
    if (insertions.isEmpty) command
    else
      functions + insertions.sorted.foldRight(command) { case ((at, _, inserted), text) =>
        text.patch(at, inserted, 0)
      }
  }

  /** Once [[text]] has ended: the first of its commands that failed, with its status. */
  def failure: Option[(String, Int)] = Option.when(Files.exists(log)) {
    Files.readAllLines(log).asScala.headOption match {
      case Some(s"$status $number") =>
        val part = parts(number.toInt)
        command.substring(part.start, part.end) -> status.toInt
      case _ => command -> 1
    }
  }

  /**
   * A group that feeds a pipe may end with status 1 only if that is the answer of a program such as
   * `grep`. Such an answer leaves a mark in a file, which the group's next command removes.
   */
  private def wrapperInGroupOf(part: Part): Option[(String, String)] = {
    val group =
      parts.indexWhere(it => feedsAPipe(it) && it.start <= part.start && part.end <= it.end)
    val givesItsStatus = part.opener.isEmpty && !feedsAPipe(part) && !part.follower.contains("&")
    Option.when(givesItsStatus && parts.lift(group).exists(mayAnswerWithOne)) {
      if (mayAnswerWithOne(part)) "{ " -> s""" || carpool_mark "$$?" $group; }"""
      else s"""{ carpool_unmark "$$?" $group && :; """ -> "; }"
    }
  }

  /** In a command that reads `$?`, a test that says no may be reporting another program's failure. */
  private def mayAnswerWithOne(part: Part): Boolean = part.programs.exists { program =>
    AnswersWithOne
      .matches(program) || Tests.matches(program) && ReadsAStatus.findFirstIn(command).isEmpty
  }

  private def quotedLog = "'" + s"$log".replace("'", "'\\''") + "'"

  /**
   * Each takes a status and a part's number. A command has not failed if its reader had gone, which
   * only a write can tell. If that write succeeds the run is void, so the extra byte does no harm.
   */
  private def functions: String =
    s"""carpool_failed() { echo "$$1 $$2" >>$quotedLog || kill -s KILL $$$$; }
       |carpool_piped() { [ "$$1" -eq 0 ] || ! (echo) 2>/dev/null || carpool_failed "$$@"; }
       |carpool_answered() { [ "$$1" -eq 1 ] || carpool_piped "$$@"; }
       |carpool_grouped() { [ "$$1" -eq 1 ] && [ -s $quotedLog."$$2" ] || carpool_piped "$$@"; }
       |carpool_mark() { echo >|$quotedLog."$$2"; return "$$1"; }
       |carpool_unmark() { [ ! -s $quotedLog."$$2" ] || : >|$quotedLog."$$2"; return "$$1"; }
       |carpool_listed() {
       |  [ "$$1" -le 128 ] || [ "$$1" -gt 192 ] || [ "$$1" -eq $BrokenPipe ] || carpool_failed "$$@"
       |  return "$$1"
       |}
       |""".stripMargin
}

private object WatchedCommand {
  private val BrokenPipe = 141

  /** For these, status 1 is an answer and no failure. */
  private val AnswersWithOne =
    """(z|bz|xz|zstd)?[ef]?grep|rg|diff|cmp|expr|read""".r

  private val ReadsAStatus = """[$][{]?[?]|PIPESTATUS""".r

  private val Tests = """test|\[|\[\[(?s).*""".r

  private def feedsAPipe(part: Part) = part.follower.exists(Set("|", "|&"))

  /** The text to put before and after a part. The part sees the same `$?` and `set -e` as without. */
  private def wrapperOf(part: Part, number: Int, mayAnswer: Boolean): Option[(String, String)] =
    part.follower.collect {
      case _ if feedsAPipe(part) =>
        val judge =
          if (part.opener.nonEmpty) "grouped" else if (mayAnswer) "answered" else "piped"
        val trap = s"""trap 'carpool_$judge "$$?" $number' EXIT"""
        s"""( carpool_status=$$?; $trap; (exit "$$carpool_status") && :; ( """ -> " ) )"
      // `wait` only repeats the status of a process that the command itself may have ended.
      case ";" | ";;" | "\n" | "&&" | "||"
          if part.opener.forall(_ == "(") && !part.programs.contains("wait") =>
        "{ " -> s"""; carpool_listed "$$?" $number; }"""
    }
}
