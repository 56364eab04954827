# `saveAsTable` refused a partition column in another case

**Found by:** testing of the fixes to programs.

**How it showed.** An append with `partitionBy("day")` to a table that is partitioned by `Day` failed.

**Cause.** For any catalog but its own, Spark's writer compares the names as they are spelt.

**Fix.** An append takes the table's spelling.

**Test.** `IcebergTest.thePoolsTablesAreSourcesOfRowLevelChangesUnderIcebergsDefaultCatalog`.

**Cost.** One more look-up of the table, for an append with `partitionBy`.
