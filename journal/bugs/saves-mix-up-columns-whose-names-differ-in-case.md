# A save mixed up columns whose names differ in case

**How it showed.** With `spark.sql.caseSensitive`, the columns `id` and `ID` were saved with one value, or with nulls. Parquet field ids swapped
columns.

**Cause.** The part files rename the second column, and were read back by the original names with the program's settings.

**Fix.** `Parts` reads them by the names that the files have, without field ids, in a session that has none of the program's settings. It checks their
rows against the manifest.

**Test.** `TableChangesTest.aWriteChangesTheTableThatItNamedAsSparkWould`.

**Cost.** A new Spark session for each write, and a reading of the footers.
