# `carpool reference` gave other rows, or failed, for a program that reads a table which it also writes

**How it showed.** A program appended to a table, counted it and appended again. Its reference saw both appends at once, and exited with 0. The reference of a program that dropped its work table did not find that table.

**Cause.** The reference makes no writes, and was shown all that the job had left in the pool at its end.

**Fix.** A job records each table that it changes, before the first change and after each one, and which copy it had for each reading of files (`ProgramReads`). The reference counts its own changes, and sees the same versions (`Replay`). A segment that the job saved, read and removed is cut again from the reference's own rows, and is used only if its chunks have the recorded digests. If the program reads older rows that are gone, the reference says so. In the end the command compares its part files with the job's, and exits with 1 if they differ.

**A sibling.** The reference made a save with `mode("ignore")` or `mode("error")` although the job had found its path taken, and so had more files. The job now records what it found.

**Test.** `StockProgramsTest`: `theReferenceSeesTablesAndPathsAsTheProgramSawThemAtEachStep` and `aRunReadsAReplacedFileOfTheSameSizeAndTimeAndAReferenceThatDiffersSaysSo`.

**Options that we rejected.** Loading private tables anew would cut other chunks, and so give other bytes. Keeping every chunk that a job has read would mean that dropping a table frees no space, and removes no rows.

**Limits.** These end with status 1, and never with other files and status 0: a program that rewrites an older table from itself, reads a path that it has since deleted, or reads changed files as an RDD; a job of an earlier release; and a job whose record would take over 256 kB. [That is still open](some-programs-have-no-reference.md).

**Cost.** The job's record has a new field. Each change to a table reads the catalog once more. The reference of a program that is not deterministic now exits with 1.
