# A relative path in a jar's task missed the job's files, and found other jobs'

**Found by** the testing of clients and connectors.

**How it showed.** With `--files rates.txt`, `new File("rates.txt").exists()` was false in a task, and its commands could not read the file. A file that a task wrote by a relative path was still there for the next job.
On a Spark cluster the executor's working folder holds the job's files and no others, as `local-cluster[1,1,1024]` showed. Our guides say that a program runs unchanged, and keeps its `--files`.

**Cause.** A process has one working folder, and all jobs share an executor.

**Fix.** `OwnFolder` resolves relative paths against the program's folder wherever the JDK hands one to the system: in `File`, the file streams, `Path` and `ProcessBuilder`. The program's `user.dir` names that folder too.
That replaces the patch of `pipe`. Native code that opens a relative path by itself still gets the executor's folder.

**Test.** `OneExecutorTest.aRelativePathFindsTheJobsFilesAndNotThoseThatAnEarlierJobWrote`. It was seen to fail without the fix.

**Cost.** Each use of a file first checks whether its path is absolute. [The list of shared state](../state-between-jobs.md#what-it-costs) has the cost of the patches.
