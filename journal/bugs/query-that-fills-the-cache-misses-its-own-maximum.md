# The query that made the pool copy a table found no row equal to its own maximum

**Found by** testing of the lake connectors.

**How it showed.** `WHERE total = (SELECT max(total) FROM revenue)` on sums of doubles gave no row, where Spark gives one. Once the table was copied, it did so again if the main query also selected `uuid()`.

**Cause.** `LakeCache` decided for each scan. The subquery's scan read the files, and the main query's counted as a second use and read the new copy. Files and chunks cut the rows differently, so the sums differed in their last bits.

**Fix.** The cache decides once for each table in a statement, and counts the statement as one use. See [one-way-to-read-a-table.md](../one-way-to-read-a-table.md).

**Test.** `TableFormatCacheTest.aStatementReadsATableInOneWayAndCountsAsOneUse`. Its random histories also draw statements that read the table twice, before the changed files have been copied.

**Cost.** A subquery on a table that might be cached is optimised twice. One scan that must read in place takes the statement's other scans of that table with it.
