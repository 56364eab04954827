# A `MERGE` into Iceberg could not read a table of the pool

**Found by:** testing of suspected wrong answers.

**How it showed.** It failed with "Table does not support batch scan".

**Cause.** Spark copies the source into the subquery by which it chooses the files to rewrite. That subquery is not analysed again, so the rule that binds the pool's tables never reached it.

**Fix.** The rule also binds the subqueries of every row-level write.

**Test.** `IcebergTest.thePoolsTablesAreSourcesOfRowLevelChangesUnderIcebergsDefaultCatalog`, with `UPDATE` and `DELETE`, in both of Iceberg's modes.

**Cost.** None.
