# A program failed if it changed its own copy of an added file

**How it showed.** A main program changed the file that `SparkFiles.get` names after `addFile`, as SQLite does to a database that it opens for writing. Its next action failed, or else the job did at its end.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** Tasks were given that very copy, so Carpool took any change to it for damage.

**Fix.** `AddedFile` keeps a second, verified copy for the tasks, which get the file as it was added, as on a Spark cluster. The program's own copy follows the rule for shipped files: it is damaged if it differs and its time does not, or if it was only cut short or has one other byte. The tasks that run in the program's process no longer fetch the files again.

**Test.** `aProgramMayChangeItsCopyOfAnAddedFileAndItsTasksGetTheOriginal` in `StockProgramsTest`.

**Cost.** An added file takes twice its size on the driver's node, and each stage digests both copies. A program that changes exactly one byte, or only truncates its copy, [still fails](one-changed-byte-of-an-added-file-passes-for-damage.md).
