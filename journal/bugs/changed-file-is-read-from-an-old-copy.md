# A file that was replaced with the same size and time was read from Carpool's old copy

**How it showed.** A corrected `rates.csv` arrived with the size and time of the old one. The next run was complete with the old sum, through `spark.read` and `textFile`, even with `--again`. Within one program a new time did not help either.

**Cause.** `FileTables` named its copy after the files' paths, sizes and times, as they were listed when the frame was made. A frame or an RDD then kept that copy for good.

**Fix.** The copy is named after the files' paths and digests (`FileContents`), and a load is refused if a file changes after its digest was taken. Each query and each stage looks at the files again. It reads one again unless its inode, file id or ETag shows that it cannot have changed. Spark's own readers take over where a file is gone or has another size than its frame listed, and where a query that is already planned finds other contents (`ChangedFiles`). As in Spark, a cache or a shuffle that exists already is not computed again.

**Two holes in that fix.** A stage's id says what its files held when its query was planned. So a query that was planned before a change, as by `explain()`, took the shuffle of an earlier query, or left its own rows for a later one. `Actions` now shares a shuffle only while its files hold the same. And a second `collect()` of `limit()` or `orderBy().limit()` gave the first one's rows, because Carpool shuffles there and Spark does not. `PoolExec` now binds such a query again. It costs one more look at the files for each query. A shuffle under `df.rdd` has the files as they were when `.rdd` was taken, and so it has in Spark, whose adaptive execution runs it then.

**Test.** `StockProgramsTest`: `aRunReadsAReplacedFileOfTheSameSizeAndTimeAndAReferenceThatDiffersSaysSo`, and the script `files.py`.

**Options that we rejected.** Loading again for each submission would leave a restart and the later actions of one program with the same gap.

**Cost.** Every run reads its input files once more, on the driver's node. Every action asks for the status of each file. Copies that earlier releases made are loaded once more. A file that changes under a planned query must be within reach of every node.
