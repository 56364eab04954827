# A Scala pipeline in a task missed the job's files

**Found by** the testing of clients and connectors.

**How it showed.** `("cat look.txt" #| "wc -l").!!` gave 0 for a shipped file of three lines. Watching a relative folder failed with `NoSuchFileException`.

**Cause.** Scala starts the parts of a compound command from threads of its own, and the JDK registers a watch on one. No class of the program is on their stacks, so they got the executor's folder.

**Fix.** Those threads of Scala's inherit the program, and a watched path is resolved by its caller (`OwnFolder`). [Other threads that run only a library's code](library-code-on-another-thread-misses-the-jobs-files.md) still belong to no program.

**Test.** `OneExecutorTest.aRelativePathFindsTheJobsFilesAndNotThoseThatAnEarlierJobWrote`. It was seen to fail without the fix.

**Cost.** None.
