# A query with `uuid()` read two copies of one path, and missed its own sums

**Found by** a search for the siblings of [a query that missed its own maximum](query-that-fills-the-cache-misses-its-own-maximum.md).

**How it showed.** A program summed doubles from a Parquet path, and kept the sums that were `IN` the same sums. It got all 40 rows, and none once it also selected `uuid()`.

**Cause.** A job without a metastore copies the files that it reads. A query that is not deterministic reads a copy that is cut as Spark splits the files, and any other reads one that is cut to suit the nodes. `FileTables` chose for each subquery by itself.

**Fix.** A subquery's scans of paths are [hidden until the statement has been seen](../one-way-to-read-a-table.md) too. If any part of the statement needs the first kind of copy, all read that.

**Test.** `TableFormatCacheTest.aStatementReadsOneKindOfTheJobsOwnCopyOfAPath`.

**Cost.** Subqueries on paths are optimised twice. Such a statement makes one copy, where it made two.
