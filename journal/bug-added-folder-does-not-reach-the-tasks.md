# An added folder did not reach the tasks

**How it showed.** A function found no file in a folder from `addFile(recursive=True)` or `addArchive`, and let a blocked customer through. In a jar's task, `SparkFiles.get` named a missing path.

**Cause.** Only the regular files at the top of Spark's folder were shipped.

**Fix.** `AddedFiles` ships the whole tree and the added jars, as part of the stage's id, and points `SparkFiles.get` in a JVM task at them.

**Test.** `StockProgramsTest`, with `added_files.py`, and `aJarsTaskFindsAnAddedFile`.

**Cost.** What is added counts towards a stage's 96 MB of local data, so a large archive now fails the job. Ship that with `--files`.
