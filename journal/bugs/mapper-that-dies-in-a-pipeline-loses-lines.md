# A streaming job completed with half its lines if a pipeline's first command died

**Found by** the testing of suspected losses.

**How it showed.** In the mapper `./parse.py | cut -f1,2`, `parse.py` was killed half way. The job completed with 10,008 of 20,000 lines.

**Cause.** A shell gives only the status of a pipeline's last command.

**Fix.** `WatchedCommand` wraps each command that feeds a pipe, and each that stands before `;`, `&&` or `||`, and still runs the result in `/bin/sh`. `ShellParts` finds those commands.
A command that feeds a pipe fails the try unless its status is 0, or 1 for a program such as `grep`, or its reader has gone. The wrapper learns the last by writing a byte. It holds the pipe open meanwhile, so the failure itself cannot have ended the reader.
A command in a list fails the try only if a signal killed it, since lists are how people handle statuses.

**Tests.** `WatchedCommandTest`, in dash and in Bash, and `StreamTest.aCommandThatFailsWithinAPipelineFailsItsJob`. The second was seen to fail without the fix.

**Not chosen.** `pipefail` fails `grep nothing | sort` and `yes | head`, and older versions of dash lack it. Excusing statuses 1 and 141 would pass a Python script that dies of an exception, and Python also exits with 1 before `head`.
Running every command in Bash would change what `echo` prints.

**Limit.** A command in the background is not watched. Those inside `$(...)`, `sh -c` and shell scripts have [a page of their own](mapper-that-dies-inside-a-shell-script-loses-lines.md).

**Cost.** Two more subshells for each pipe. A pipeline that relied on a failure being ignored now fails, and its error names the command.
