package carpool.spark.stream

import java.io.IOException
import java.lang.ProcessBuilder.Redirect
import java.nio.charset.CharacterCodingException
import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}

import scala.collection.mutable
import scala.util.Using

import carpool.spark.stream.ShellParts.{Part, fileNameIn}

/**
 * Notices a command that dies within a shipped shell script, `$(...)` or `sh -c '...'`, where the
 * script would go on as if nothing had happened.
 *
 * Scripts rely on the failures of `ls`, `grep` and their own functions being ignored. So a command
 * has died only if a signal killed it, or if it is an interpreter that fails while it feeds a pipe.
 *
 * @param firstNumber the lowest that the commands may have in the log
 * @param functions those that [[WatchedCommand]]'s wrappers call
 */
private[stream] final class WatchedScripts(firstNumber: Int, functions: String) {
  import WatchedScripts._

  private val commands = mutable.Buffer.empty[String]

  def commandNumbered(number: Int): String = commands(number - firstNumber)

  def withinWordsOf(command: String): Seq[Insertion] = {
    val script = new ShellScript(command)
    if (script.mayBeChanged) withinWords(script, hasPipefail(command)) else Nil
  }

  /** The new texts of those `files` that the command runs as shell scripts, or that those run. */
  def rewrite(command: String, files: Seq[Path]): Map[Path, String] = {
    val found = mutable.LinkedHashMap.empty[Path, ShellScript]
    def follow(caller: ShellScript): Unit = for {
      (name, isGivenToAShell) <- filesRunBy(caller)
      file <- files if s"${file.getFileName}" == name && !found.contains(file)
      text <- textOf(file) if isGivenToAShell || isForAShell(name, text)
    } follow(found.getOrElseUpdate(file, new ShellScript(text)))
    follow(new ShellScript(command))

    // A script shares its options with those that it reads with `.`.
    val pipefail = found.values.exists(it => hasPipefail(it.text)) || hasPipefail(command)
    found.toMap.flatMap { case (file, script) =>
      val insertions = standingAlone(script, pipefail)
      Option
        .when(insertions.nonEmpty)(Insertion.applyAll(insertions, script.text))
        .filter(text => Seq("/bin/sh", "bash").exists(canParse(_, text)))
        .map(file -> _)
    }
  }

  private def standingAlone(script: ShellScript, pipefail: Boolean): Seq[Insertion] = {
    val insertions = within(script, pipefail, ignoresLast = false)
    insertions ++ insertions.headOption.map { _ =>
      Insertion(script.tokens.find(_.text != "\n").get.start, Int.MinValue, functions)
    }
  }

  private def within(script: ShellScript, pipefail: Boolean, ignoresLast: Boolean): Seq[Insertion] =
    if (!script.mayBeChanged) Nil
    else
      withinWords(script, pipefail) ++ script.parts.flatMap { part =>
        val isIgnored = part.feedsAPipe && !pipefail || script.ignoresStatusOf(part, ignoresLast)
        if (isIgnored && mayDie(script, part)) watch(script, part) else Nil
      }

  private def watch(script: ShellScript, part: Part): Seq[Insertion] = {
    val (number, command) = (firstNumber + commands.size, script.text.slice(part.start, part.end))
    commands += command
    // Whoever hides or reads a command's errors expects some.
    val mustSucceed = part.opener.isEmpty && part.programs.exists(Interpreter.matches) &&
      !command.contains("2>") && part.follower.contains("|")
    val wrapper =
      if (!part.feedsAPipe) WatchedCommand.wrapperInList(number)
      else WatchedCommand.wrapperInPipe(if (mustSucceed) "piped" else "listed", number)
    Insertion.around(part, number, wrapper)
  }

  private def withinWords(script: ShellScript, pipefail: Boolean): Seq[Insertion] = {
    val substituted = substitutionsOf(script).flatMap { case (start, inner, ignoresLast) =>
      within(inner, pipefail, ignoresLast).map(it => it.copy(at = start + it.at))
    }
    substituted ++ quotedScriptsOf(script).flatMap { case (start, inner) =>
      standingAlone(inner, pipefail || hasPipefail(inner.text))
        .map(it => Insertion(start + it.at, it.order, it.text.replace("'", "'\\''")))
    }
  }
}

private object WatchedScripts {
  private val MaxBytes = 128 << 10
  private val Shells = Set("sh", "bash", "dash")
  private val Shebang = """(?s)#![^\n]*[/ ](ba|da)?sh\s.*""".r
  private val Interpreter =
    """(python|pypy|perl|ruby|php)[\d.]*|java|node|Rscript|.+\.(py|pl|rb)""".r

  /** These start no process, and `wait` only repeats the status of one. */
  private val Builtins =
    (": [ break cd continue declare echo exit export false getopts let local mapfile printf read " +
      "readonly return set shift test trap true typeset umask unset wait").split(' ').toSet

  private def hasPipefail(text: String) = text.contains("pipefail") || text.contains("PIPESTATUS")

  private def mayDie(script: ShellScript, part: Part): Boolean =
    if (part.opener.nonEmpty)
      !part.programs.contains("wait") &&
      !script.tokensOf(part).exists(_.text == "timeout") && !part.programs.forall(Builtins)
    else if (part.programs.isEmpty) script.tokensOf(part).exists(_.text.contains("$("))
    else
      !script.hasATimeout(part) && !part.programs.exists(Builtins) &&
      !script.tokensOf(part).head.text.matches("""(?s)(\[\[|\(\().*""")

  /** Each with its place, and whether its status is lost. An assignment passes that on. */
  private def substitutionsOf(script: ShellScript): Seq[(Int, ShellScript, Boolean)] = for {
    word <- script.tokens
    (start, end) <- ShellTokens.substitutionsIn(word.text)
  } yield (
    word.start + start,
    new ShellScript(word.text.slice(start, end)),
    !word.text.matches("""(?s)\w+\+?=.*""")
  )

  private def callsOf(script: ShellScript) =
    script.parts.filterNot(script.hasATimeout).map(script.callOf)

  private def quotedScriptsOf(script: ShellScript): Seq[(Int, ShellScript)] =
    callsOf(script).collect {
      case shell +: option +: word +: _
          if Shells(fileNameIn(shell.text)) && option.text.matches("-[eu]*c") &&
            word.text.matches("'[^']*'") =>
        (word.start + 1, new ShellScript(word.text.drop(1).dropRight(1)))
    }

  /** Each name, and whether a shell is told to read that file. */
  private def filesRunBy(script: ShellScript): Seq[(String, Boolean)] =
    if (!script.mayBeChanged) Nil
    else {
      val inner = substitutionsOf(script).map(_._2) ++ quotedScriptsOf(script).map(_._2)
      inner.flatMap(filesRunBy) ++ callsOf(script).map(_.map(it => fileNameIn(it.text))).flatMap {
        case shell +: arguments if Shells(shell) || shell == "." || shell == "source" =>
          arguments.find(it => !it.startsWith("-") && it != "pipefail").map(_ -> true)
        case call => call.headOption.map(_ -> false)
      }
    }

  private def isForAShell(name: String, text: String) =
    if (text.startsWith("#!")) Shebang.matches(text) else name.endsWith(".sh")

  private def textOf(file: Path): Option[String] =
    try Option.when(Files.size(file) <= MaxBytes)(Files.readString(file))
    catch { case _: CharacterCodingException => None }

  private def canParse(shell: String, text: String): Boolean = {
    val check = ProcessTree.whileNoneStarts {
      new ProcessBuilder("/bin/sh", "-c", s"exec $shell -n")
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start()
    }
    try Using.resource(check.getOutputStream)(_.write(text.getBytes(UTF_8)))
    catch { case _: IOException => () } // It stops reading at the first error.
    check.waitFor() == 0
  }
}
