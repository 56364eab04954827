package carpool.spark.stream

import java.nio.file.{Files, Path}

import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

/** Each command is run in both kinds of shell that /bin/sh may be. */
class WatchedCommandTest {
  private val Shells = Seq(Seq("/bin/sh"), Seq("bash", "--posix"))
  private val Killed = "sh -c 'head -n 9; kill -9 $$'"

  private val Sound = Seq(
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
  private val SoundInBash = Seq(
    "a=(1 2); [[ a == b || 1 ]] && (( 1 | 2 )) && cat <<< ${a[1]} | cat",
    "function f { echo a | cat; }; f |& cat; echo b &>/dev/null"
  )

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
    val cases = Shells.flatMap(shell => Sound.map(shell -> _)) ++ SoundInBash.map(Shells.last -> _)
    for ((shell, command) <- cases) {
      val watched = new WatchedCommand(command, freshLog(folder))
      assertEquals(run(shell, command, folder), run(shell, watched.text, folder), watched.text)
      assertEquals(None, watched.failure, command)
    }
  }

  @Test def aCommandThatDiesWithinAScriptIsFound(@TempDir folder: Path): Unit = {
    val raises = "python3 -c 'print(1); 1 / 0'"
    val cases = Seq(
      s"$Killed | cut -f1" -> (Killed, 137),
      s"$raises | cut -f1" -> (raises, 1),
      s"set -eu\ncd \"$$(dirname \"$$0\")\"\ncat |\n $Killed | awk '{print $$0}'" -> (Killed, 137),
      s"$Killed >lines\n# it's sorted\nsort lines\nexit 0" -> (s"$Killed >lines", 137),
      s"for n in 1 2; do $Killed; done; true" -> (Killed, 137),
      s"f() {\n $Killed\n}\nf | cat" -> ("f", 137),
      s"lines=$$($Killed | cat); echo \"$$lines\"" -> (Killed, 137),
      s"echo \"lines: $$($Killed)\"" -> (Killed, 137),
      s"(set -o pipefail) 2>/dev/null && set -o pipefail; $Killed | cat; true" -> (Killed, 137),
      s"$Killed | cat # one of many jobs" -> (Killed, 137),
      "./inner.sh" -> (Killed, 137),
      ". ./inner.sh" -> (Killed, 137),
      "sh -c './killed | cat'" -> ("./killed", 137)
    )
    for (shell <- Shells; (script, expected) <- cases) {
      val files = Map(
        "map.sh" -> s"#!/bin/sh\n$script\n",
        "inner.sh" -> s"$Killed | cat",
        "killed" -> "#!/bin/sh\nkill -9 $$"
      )
      val command = s"${shell.mkString(" ")} map.sh"
      assertEquals(Some(expected), runWatched(command, files, folder)._2, script)
    }
    for (
      command <- Seq(
        s"echo $$($Killed | cat)",
        s"bash -c '${Killed.replace('\'', '"').replace("$", "\\$")} | cat'"
      )
    )
      assertEquals(Some(137), runWatched(command, Map.empty, folder)._2.map(_._2), command)
  }

  @Test def aSoundScriptGivesItsOwnLinesAndStatus(@TempDir folder: Path): Unit = {
    val scripts = Sound ++ Seq(
      "f() { grep nothing; }; f | sort",
      "ls missing | wc -l; grep x missing | cat; yes | head -n 1",
      "python3 -c 'import missing' 2>&1 | wc -l",
      s"$Killed || echo fallback; echo end",
      s"$Killed\n\nif [ $$? != 0 ]; then echo fallback; fi",
      s"f() {\n if true; then $Killed; fi\n}\nif f; then :; else echo fallback; fi",
      s"x=$$($Killed) || echo fallback; echo end",
      "timeout -s KILL 0.1 sleep 99 | cat; echo end",
      "n=$(echo 'a | b' | tr a \"$(echo c | cat)\"); echo \"$n $(( (1 | 2) << 1 ))\" '$(a | b)'",
      "sh -c 'cat | head -n $0; echo end' 2",
      "cat /dev/null | cat; cat \"$0\"",
      "tail -n 2 map.sh | cat\nexit\nsome data\nmore data",
      "set -e; for n in 1 2; do [ $n = 1 ] && ls map.sh; done; echo $?; ls missing; echo never",
      "set -e; cat | grep nothing; echo never",
      "cat data.sh | cat"
    )
    val ofBash = SoundInBash ++ Seq(
      s"set -o pipefail; $Killed | cat || echo fallback",
      s"$Killed | cat\necho $${PIPESTATUS[0]}",
      "f() { cat /dev/null | cat; echo a; }; export -f f; bash -c f",
      "cat /dev/null | cat\necho $LINENO",
      "echo $'it\\'s | a; b' | cat; echo '; c'",
      "while read -r n; do echo $n | tr 1 a; done < <(head -n 3)\necho end",
      "{ head -n 3; } 2> >(cat >/dev/null)\nif true; then ls map.sh; fi < <(true); echo end",
      "while read -r -u $fd n; do ls $n; done {fd}< <(echo map.sh)\necho end",
      "sleep 99 >/dev/null &\njobs -r | wc -l\necho $(jobs -r | wc -l); builtin kill $!",
      "f() { ls map.sh; }; ls map.sh; for g in $(compgen -A function); do $g; done",
      "declare -A m; m[a|b]=1; echo ${!m[@]}",
      "trap 'echo failed' ERR; ls missing; true",
      "x=$(\n# it's\necho a); echo 'b; c' | cat"
    )
    val cases = Shells.flatMap(shell => scripts.map(shell -> _)) ++ ofBash.map(Seq("bash") -> _)
    for ((shell, script) <- cases) {
      val files = Map("map.sh" -> script, "data.sh" -> "#!/bin/sh\ncat | cat\n")
      val command = s"${shell.mkString(" ")} map.sh"
      write(files, folder)
      val expected = run(Shells.head, command, folder)
      assertEquals(expected -> None, runWatched(command, files, folder), script)
    }
  }

  private def runWatched(command: String, files: Map[String, String], folder: Path) = {
    val watched = new WatchedCommand(command, freshLog(folder))
    for ((file, text) <- watched.scriptsAmong(write(files, folder))) Files.writeString(file, text)
    run(Shells.head, watched.text, folder) -> watched.failure
  }

  private def write(files: Map[String, String], folder: Path): Seq[Path] = files.toSeq.map {
    case (name, text) =>
      val file = Files.writeString(folder.resolve(name), text)
      file.toFile.setExecutable(true)
      file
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
