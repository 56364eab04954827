# A job completed although an executor was lost before its tasks' shutdown hooks ran

**Found by** the testing of programs' tasks.

**How it showed.** An executor was killed between a `foreach` and its program's end. The job completed with 500 of its 1,000 rows, because only a hook would have flushed the rest.

**Cause.** A hook cannot be run anywhere else, and nothing tells one that holds rows from one that only frees threads. The driver now notices the loss, and says so in the job's log.

**Fix.** Each task that may have side effects reports whether its executor has a hook that is not a known library's (`ShutdownHooks`). The daemon reports whether each of [the program's executors](../program-executors.md) ended on SIGTERM with all its hooks done.
If one with such a hook did not, `TaskLeftovers` fails the job, and a restartable jar or Python script starts again. An SQL script always fails, since it would only resume at its end.

**Cost.** A program whose harmless hook is not on the list no longer survives a lost executor, unless it is restartable. A hook that takes over 45 s fails its job too.

**Test.** `ProgramExecutorsTest.aJobFailsIfAnExecutorIsLostWithItsHooksAndARestartableOneStartsAgain`.
