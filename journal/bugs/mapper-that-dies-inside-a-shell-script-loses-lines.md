# Open: a command that dies inside a mapper's own shell script goes unnoticed

**Found by** a review of the limits that the journal admits. It is what [the fix for pipelines](mapper-that-dies-in-a-pipeline-loses-lines.md) does not cover.

**How it showed.** A parser in a shipped script's pipeline was killed, and the job completed with half of its lines.

**Cause.** Only a process's parent learns how it ended. Here that is the user's shell, which exits with 0.

**First failed attempt.** Commands were run with `SHELLOPTS=pipefail` in their environment. That misses the loss in Debian's `/bin/sh`, and breaks sound scripts in Bash:

| Status of | dash 0.5.12 | Bash 5.2 |
|---|---|---|
| a killed command before `cat` | 0 | 137 |
| `grep` without a match before `sort` | 0 | 1 |
| `yes` before `head` | 0 | 141 |

**Second failed attempt.** Commits 4f4b5c7ae and 0c7d537d0 parsed the run's copy of each shipped shell script, and added a check after each command. That found the killed parser, and about 40 sound scripts gave the same lines in dash and in Bash.
But the testing of that fix found two silent losses in sound Bash scripts within ten minutes. A loop that read from `< <(...)` was misread and skipped, and `jobs` saw no jobs within a check's subshell, so a script no longer waited for its workers.
Both were mended, but nothing proves that a rewritten script does what the user wrote. A loss without any fault is worse than this bug, which takes a command that dies, so the fix was undone.

Tracing all descendants takes native code and `ptrace`, which many containers forbid. It was not built.

**Test.** [Its script](../../known-bugs/mapper-that-dies-inside-a-shell-script-loses-lines/README.md), which is expected to fail.
