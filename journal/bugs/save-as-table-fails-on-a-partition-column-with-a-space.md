# `saveAsTable` failed on a partition column with a space

**Found by:** testing of a week of ordinary nights, from the guides alone.

**How it showed.** `partitionBy("Booking Day").saveAsTable(...)` threw a syntax error.

**Cause.** For any catalog but its own, Spark's writer parses those names as SQL.

**Fix.** For the pool's catalog, a name that is literally a column of the frame is quoted while the writer makes its command.

**Test.** `IcebergTest.thePoolsTablesAreSourcesOfRowLevelChangesUnderIcebergsDefaultCatalog`.

**Cost.** None.
