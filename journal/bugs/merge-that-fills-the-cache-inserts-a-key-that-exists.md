# The `MERGE` that made the pool copy its source inserted a key that its target had

**Found by** testing of suspected losses and wrong answers.

**How it showed.** A `MERGE` into 40 parcels, whose source was the parcel with the greatest sum of doubles, left 41 rows.

**Cause.** Spark computes the source twice, once to choose the target's files and once in the join. One reading came from the files and the other from the copy, as in [a query that missed its own maximum](query-that-fills-the-cache-misses-its-own-maximum.md).

**Fix.** The statement's one decision covers the group filter's copy of the source. Spark optimises that filter once more afterwards, and the cache then leaves it alone. Delta Lake's `MERGE` reads its source in several queries, so it reads in place unless Delta stores the source first.

**Test.** `TableFormatCacheTest.aStatementReadsATableInOneWayAndCountsAsOneUse`.

**Cost.** The first `MERGE` no longer pays for a copy by itself, so an unlisted source is copied one statement later.
