# An overwrite deleted the other partitions of some Hive tables

**How it showed.** A table made with a bare `ROW FORMAT`, or under `spark.sql.legacy.createHiveTableByDefault`, was overwritten statically.

**Cause.** A Hive table was recognised by properties that these statements do not leave.

**Fix.** `TableShape.withHiveNoted` decides as Spark does when the table is created or replaced, and stores `hive` as its provider. Older tables are
recognised by more of their delimiters.

**Test.** `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould`.

**Cost.** None. An older table that kept no trace of its clause stays static until it is replaced.
