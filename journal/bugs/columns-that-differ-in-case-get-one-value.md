# Columns whose names differ only in case were read with one value

**How it showed.** With `spark.sql.caseSensitive`, `spark.read` of a file with the columns `m` and `M` gave both the value of one.

**Cause.** The loader, through which a program reads files, found each column by its name without regard to case.

**Fix.** `SliceReader` prefers the exact name, also between a file's columns and its folders'.

**Test.** `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould`, and `DifferentialTest`.

**Cost.** None.
