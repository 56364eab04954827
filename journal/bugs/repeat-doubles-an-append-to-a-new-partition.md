# `--repeat` doubled an append whose partition was not yet registered

**Found by** reading the code that resumes scripts.

**How it showed.** An `INSERT INTO ... PARTITION` stopped after its files were in place, and before the metastore had the partition. A query found no rows, so `--repeat` looked right, and the partition then had each row twice. `--skip` left the rows out instead.

**Cause.** Spark's write has these two steps, and nothing finished the second.

**Fix.** Each statement's files get a random mark in their names, and the script's progress records that mark and the table (`InterruptedWrite`). A later try first settles an unfinished commit, and registers the folders that have files with the mark, if the statement is an append or was skipped.
So a query shows what the statement has left. A `--repeat` of an append is refused while the table has any such file.

**Not chosen.** Registering the partitions first would wake the jobs that wait for them too early. Refusing whenever a folder is unregistered would block every external table that has dropped partitions.

**Test.** `InterruptedWriteTest`. It was seen to fail without the fix.

**Cost.** Each insert makes one more transaction in the journal. Resuming lists the table's partition folders, and `--repeat` lists their files too.

**What it does not cover.** A statement that 0.4.0 began has no mark. [New runs](new-run-appends-beside-unregistered-files.md) and [external tables](retry-brings-back-a-dropped-partition.md) needed fixes of their own.
