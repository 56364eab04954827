# An added folder did not reach the tasks

**How it showed.** A function found no file in a folder from `addFile(recursive=True)` or `addArchive`, and let a blocked customer through. In a jar's task, `SparkFiles.get` named a missing path.

**Cause.** Only the regular files at the top of Spark's folder were shipped.

**Fix.** `AddedFiles` ships the whole tree and the added jars, as part of the stage's id, and points `SparkFiles.get` in a JVM task at them. Empty folders go along, and Python's compiled modules do not.

**What was tried or rejected.** At first all of it went with each stage's request, which holds 96 MB. A larger archive or jar then failed every stage, even if only the program itself used it. Beyond 64 MB the largest files now go through the nodes' stores, as large broadcasts do.

**Test.** `StockProgramsTest`, with `added_files.py`, and `aJarsTaskFindsAnAddedFile`.

**Cost.** Every added file is read for each stage, and up to 64 MB of them count towards its 96 MB of local data. `--files` is quicker for a large one.
