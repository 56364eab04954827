# The end of a killed program cut its running maps short, and its retry reused them

**Found by** the testing of [the fix that ends a program's commands](threads-and-commands-of-tasks-outlive-their-job.md). No release had this bug.

**How it showed.** A jar's maps piped their rows through a command, and the program's process was killed while they ran. The retry under the same run id counted 215 of 400 rows, with status 0.

**Cause.** `ProgramEnd` closed each command's input while the tasks still ran. The commands exited with 0, and the tasks stored a part of their rows as finished map outputs.

**Fix.** `ProgramEnd` marks the run as ended before it touches anything. A task of that run fails if it starts or finishes after the mark. That also covers a task whose client was closed by a hook, or whose timer or Python worker was stopped.

**Test.** `OneExecutorTest.aMapWhoseCommandEndedWithItsProgramIsNotReused`. Without the fix it counted one row of two.

**Cost.** A map that would have finished just after its program died runs again in the next try.
