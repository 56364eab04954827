# The threads and commands of a Python task wrote on for up to two minutes after its job

**Found by** the testing of programs' tasks.

**How it showed.** Monday's `foreach` started a thread and a command that each kept a file current. They wrote over Tuesday's results.

**Cause.** A program's Python workers ended only once they had been idle for a minute, and their daemon up to a minute later.

**Fix.** `ProgramEnd` stops the program's daemons, which signal their workers and the workers' commands, as at the end of a Spark application.

**Test.** `OneExecutorTest.theCommandsOfPythonTasksEndWithTheirJob`. It was seen to fail without the fix.

**Cost.** None. No other program could use those workers.
