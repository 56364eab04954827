# Limit: other tools can see half of a killed save

**How it shows.** A save that adds to several partitions is killed in its commit. Until it is undone, another tool finds the new files in only some of them.

**Cause.** Such a commit takes a rename for each partition, and the tool does not know Carpool's lock. Stock Spark's commit has the same window, and never undoes it.

**What was fixed.** At first only the next use of the folder undid the save, which could be a night later. Now the driver does it before it reports the job's end, and so does a driver that takes over (`ProgramTries.undoUnfinishedSaves`).
`ProgramWritesTest.aSaveThatIsKilledInItsCommitIsWholeOrUndoneWhenItsJobEnds` shows it. The cost is that a failure is reported up to 30 s later if that file system does not answer.

**What is left.** The time from the kill until a driver can undo it, which is long if the whole pool is down. A file system that only the program's own settings reach, or a program that is cancelled while it has no driver, still waits for the next use.

**Attempts.** Carpool's own readers [now find the lock from anywhere above it](read-of-a-folder-above-sees-half-of-a-killed-save.md). For others no fix keeps the folder as it is: a file system changes one name at a time, and
the machine can stop between any two changes. Building a whole new folder and swapping it in needs hard links and an atomic exchange, which HDFS lacks, and would lose what another tool wrote meanwhile.
With two plain renames the folder is missing in between, which a reader also takes for an answer. Only a table format with a log, such as Delta Lake or the pool's own tables, closes the window.

**Outcome.** This is a stated limit in [the guide](../../docs/python.md).
