package carpool.spark.stream

import java.nio.file.{Files, Path}

import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** Each command is run in both kinds of shell that /bin/sh may be. */
class WatchedCommandTest {
  private val Shells = Seq(Seq("/bin/sh"), Seq("bash", "--posix"))
  private val Killed = "sh -c 'head -n 9; kill -9 $$'"

  @Test def aFailureThatTheShellWouldHideIsFound(@TempDir folder: Path): Unit = {
    val fails = "awk '{print} NR == 9 {exit 1}'"
    val cases = Seq(
      s"$Killed | cut -f1" -> (Killed, 137),
      s"$fails|cut -f1" -> (fails, 1),
      s"cat | $fails | sort" -> (fails, 1),
      s"$fails | grep 5 || true" -> (fails, 1),
      s"set -e; $fails | cat" -> (fails, 1),
      s"exec $fails | cat" -> (s"exec $fails", 1),
      s"(cd . && $fails) 2>/dev/null | cat" -> (s"(cd . && $fails) 2>/dev/null", 1),
      s"if true; then $fails |\n cat; fi" -> (fails, 1),
      s"case a in b|a) $fails | cat;; esac" -> (fails, 1),
      s"f() { $fails | cat; }; f" -> (fails, 1),
      s"cat <<'END' # it's\nisn't | a ( command\nEND\n$fails | cat" -> (fails, 1),
      s"$Killed; echo done" -> (Killed, 137),
      s"cat | $Killed || true" -> (Killed, 137),
      "grep x missing | cat" -> ("grep x missing", 2),
      "missing-command | cat" -> ("missing-command", 127)
    ) ++ Seq(
      s"{ read header; $fails; }",
      s"(grep -v x | $fails)",
      "{ grep x missing || [ $? = 1 ]; }",
      s"{ $fails || [ $${?} = 2 ]; }",
      s"{ $fails; status=$$?; test $$status = 0; }",
      s"{ $fails || { echo failed >&2; false; }; }",
      s"if [ -e missing ]; then cat; else exec $fails; fi",
      "([ -e missing ] || exit 1; cat)"
    ).map(group => s"$group | cut -f1" -> (group, 1))
    for (shell <- Shells; (command, expected) <- cases) {
      val watched = new WatchedCommand(command, freshLog(folder))
      run(shell, watched.text, folder)
      assertEquals(Some(expected), watched.failure, command)
    }
  }

  @Test def aSoundCommandGivesItsOwnLinesAndStatus(@TempDir folder: Path): Unit = {
    val commands = Seq(
      "grep nothing | sort",
      "cat | LC_ALL=C /bin/grep -v . | wc -l",
      "cat | grep nothing",
      "f() { grep nothing; }; { f || [ $? = 1 ]; } | sort",
      "set -e; (echo header; cat | grep nothing) | sort",
      "{ false; echo $?; read first; sh -c 'exit 1'; grep nothing; } | cat",
      "cat | head -n 2",
      "cat | cut -f1 | head -n 2 | sort -r",
      "python3 -c 'while True: print(1)' | head -n 2",
      "head -n 3 | while read n; do [ $n = 1 ] && echo one; done | sort",
      "{ awk 'NR == 3 {exit 4} {print}' || true; } | cat",
      "(exit 3); echo $? | cat; echo $?",
      "set -eu; ! true | false; false || echo a; false; echo never",
      """echo 'a | b' "c | $(echo 'd)' | tr d e) ${x:-'|'}" f\|g `echo h | cat` | cat # i | j""",
      "for w in do done; do echo $w | cat; done | sort; echo end",
      "case x in (a|x) echo 1 | cat;; *) echo 2; esac | cat",
      "cat <<-A <<B | cat\n\ta | b\n\tA\nc; d\nB\necho e",
      "n=$((1 | 2)); cd /; f() { return $n; }; f; echo $? $PWD 2>&1 | cat >&1",
      "sleep 9 & kill $!; wait $!; echo $?",
      "echo a \\\n b | \\\n cat",
      "a() ( echo a ); a; if a; then a; fi",
      "echo a | (cat",
      "echo 'a | cat"
    )
    val ofBash = Seq(
      "a=(1 2); [[ a == b || 1 ]] && (( 1 | 2 )) && cat <<< ${a[1]} | cat",
      "function f { echo a | cat; }; f |& cat; echo b &>/dev/null"
    )
    val cases = Shells.flatMap(shell => commands.map(shell -> _)) ++ ofBash.map(Shells.last -> _)
    for ((shell, command) <- cases) {
      val watched = new WatchedCommand(command, freshLog(folder))
      assertEquals(run(shell, command, folder), run(shell, watched.text, folder), watched.text)
      assertEquals(None, watched.failure, command)
    }
  }

  private def freshLog(folder: Path) = Files.createTempDirectory(folder, "it's").resolve("log")

  /** Its input is larger than a pipe holds. */
  private def run(shell: Seq[String], command: String, folder: Path): (String, Int) = {
    val input = Files.writeString(folder.resolve("input"), (1 to 99999).mkString("", "\n", "\n"))
    val process = new ProcessBuilder(shell ++ Seq("-c", command): _*)
      .directory(folder.toFile)
      .redirectInput(input.toFile)
      .redirectError(ProcessBuilder.Redirect.DISCARD)
      .start()
    new String(process.getInputStream.readAllBytes()) -> process.waitFor()
  }
}
