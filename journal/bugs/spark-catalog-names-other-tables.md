# Under `spark_catalog` a program missed the pool's tables, or found others

**How it showed.** After `USE spark_catalog.default`, `tableExists` denied the pool's tables and `DROP TABLE IF EXISTS` left them. So did `DROP DATABASE IF EXISTS spark_catalog.sales`, and a `DROP TABLE` with such a name in `IDENTIFIER`.
`CREATE TABLE IF NOT EXISTS spark_catalog.default.t … LOCATION` made a second table `t`, and reads and INSERTs went to one or the other by how they were written.
`CREATE TABLE`, `saveAsTable` and `insertInto` failed with such a name, and so did a column written as `spark_catalog.default.t.id`.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** The pool's tables are in [a catalog of their own](default-catalog-is-called-carpool.md). `SessionCatalogNames` led there only from the whole name of an existing table, and only in some statements.

**Fix.** `spark_catalog` never becomes the current catalog: `USE`, `SET CATALOG` and the setting choose the pool's instead. Every statement and writer finds the pool's table or database under that name, and creates a table in the pool if the pool can keep it.
Spark's own catalog still takes a table with a path or of another source, but not under a name that the pool has. A short name of such a table is refused, and the error gives the whole one.

**Test.** `programs/stock/names.py` in `StockProgramsTest`, and `ProgramWritesTest.aFailedProgramListsWritesOfEveryKindAndTheReferenceRepeatsNone`.

**Cost.** After `USE spark_catalog`, a table with a `LOCATION` or of Delta Lake needs its whole name, as it does without that statement.
