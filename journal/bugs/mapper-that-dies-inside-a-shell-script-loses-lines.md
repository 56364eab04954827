# Open: a command that dies inside a mapper's own shell script goes unnoticed

**Found by** a review of the limits that the journal admits. It is what [the fix for pipelines](mapper-that-dies-in-a-pipeline-loses-lines.md) does not cover.

**How it showed.** A parser in a shipped script's pipeline was killed, and the job completed with half of its lines.

**Cause.** Only a process's parent learns how it ended. Here that is the user's shell, which exits with 0.

**Why it is open.** Three ways were rejected by reasoning, and none was built.
Exporting `SHELLOPTS=pipefail` reaches only Bash, and fails sound scripts that have `grep nothing | sort` or `yes | head`.
Rewriting shipped scripts takes a parser for every shell, and misses the scripts that are installed on the nodes. Tracing all descendants takes native code and `ptrace`, which many containers forbid.

**Test.** [Its script](../../known-bugs/mapper-that-dies-inside-a-shell-script-loses-lines/README.md), which is expected to fail.
