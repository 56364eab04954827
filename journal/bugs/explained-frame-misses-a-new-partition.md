# With `--cache`, a frame that was explained missed the rows that the program then inserted

**Found by** testing of clients and connectors.

**How it showed.** A program called `explain()` on a frame of a partitioned table, inserted a partition, and then ran the frame for the first time. Spark gives the new rows. With the table listed for the cache, they were missing.

**Cause.** `LakeCache` lists the partitions while the query is optimised. Spark does that only if a filter prunes them, and otherwise waits until the scan first runs.
[The check at each action](frame-reads-a-stale-copy-of-a-lake-table.md) looked only at the files that had been listed.

**Fix.** A scan that prunes nothing lists its partitions again at its first action. If they differ from the copy's, Spark's own readers read them.

**Test.** `LakeCacheTest.aFrameThatWasExplainedSeesThePartitionsOfItsFirstAction`.

**Cost.** A program lists such a table twice. SQL scripts do not.
