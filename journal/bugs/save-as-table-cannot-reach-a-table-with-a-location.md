# `saveAsTable` could not reach a table with a `LOCATION`

**How it showed.** A save to such a table under its whole name failed, and asked for the whole name. So did `CREATE TABLE IF NOT EXISTS`. A save with a path failed too, and so did an append to ``delta.`/path` ``.

**Found by.** A tester who compared programs with stock Spark.

**Cause.** Since [an earlier fix](spark-catalog-names-other-tables.md), a name without a path went to the pool even if Spark's own catalog had it. And Spark's writer reaches that catalog only while it is the current one, which it never is.

**Fix.** A name that Spark's catalog has is left to it, and `SaveAsTable` asks the writer directly for the command that saves there.
An overwrite without a path drops such a table and leaves its files, as Spark does, and makes the new table in the pool.

**Test.** `programs/stock/names.py` in `StockProgramsTest`, and the script `delta.py`.

**Cost.** None.
