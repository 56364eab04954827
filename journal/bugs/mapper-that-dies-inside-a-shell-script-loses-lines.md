# Partly open: a command that died inside a mapper's own shell script went unnoticed

**Found by** a review of the limits that the journal admits. It is what [the fix for pipelines](mapper-that-dies-in-a-pipeline-loses-lines.md) did not cover.

**How it showed.** A parser in a shipped script's pipeline was killed, and the job completed with half of its lines.

**Cause.** Only a process's parent learns how it ended. Here that is the user's shell, which exits with 0.

**Fix.** `WatchedScripts` adds checks to the run's own copy of each shipped shell script that the command runs, directly or through other scripts, and within `$(...)` and `sh -c '...'`.
A command fails the try if a signal kills it and the script ignores its status. So does an interpreter that fails while it feeds a pipe whose reader is still there. Scripts rely on other statuses being ignored, so those pass.
`ShellScript` says where the checks could change what a script does, as when it reads its own text or has data at its end. Such a script is left alone, and so is one whose new text no shell can parse.

**Tests.** `WatchedCommandTest.aCommandThatDiesWithinAScriptIsFound` and `StreamTest.aCommandThatDiesWithinAShippedScriptFailsItsJob`. The loss was seen without the fix by a script with the same case. `WatchedCommandTest.aSoundScriptGivesItsOwnLinesAndStatus` compares about 40 scripts with and without the checks, in dash and in Bash.
Of 692 shell scripts on a Debian host, 488 got checks, and none made the parser fail. Bash's own parser found none of about 3,900 checks within quoted text. Those scripts were not run.

**Bugs of the fix.** The testing of its first version found two losses in sound Bash scripts. A loop that read from `< <(...)` was misread and skipped, and `jobs` saw no jobs within a check's subshell.
The first is now parsed, and a script is left alone if it uses `jobs`, or if anything unexpected follows one of its commands. The test above has both cases.

**Failed attempt.** Commands were run with `SHELLOPTS=pipefail` in their environment. It misses the loss in Debian's `/bin/sh`, and breaks sound scripts in Bash:

| Status of | dash 0.5.12 | Bash 5.2 |
|---|---|---|
| a killed command before `cat` | 0 | 137 |
| `grep` without a match before `sort` | 0 | 1 |
| `yes` before `head` | 0 | 141 |

**Still open** for installed scripts and the others that [its folder](../../known-bugs/mapper-that-dies-inside-a-shell-script-loses-lines/README.md) lists. Its script is expected to fail. Tracing all descendants takes native code and `ptrace`, which many containers forbid, and was not built.

**Cost.** Each run parses its scripts, and starts a shell to check each. A watched command that feeds a pipe takes up to three more subshells. A script that relied on an interpreter's failure being ignored now fails, and the error names the command.
