# A partitioned lake table was read in a half-done commit, and its rows were then overwritten

**Found by** testing of the clients and connectors, with a kill that was aimed at a commit.

**How it showed.** A program that gave an object store's address in its own code was killed while it overwrote a partitioned table, so the undo was left to the next reader. That job counted none of the table's 40 rows. It then merged one late row in and exited with 0, and the 40 were gone.

**Cause.** Only reads by path settled such a commit. Spark lists a table's partitions through `CatalogFileIndex`, which checks no path. The write then undid the commit, and replaced the restored files with what the query had seen.

**Fix.** `UnfinishedSaves` also settles where every file index of Spark's lists its folders. That covers partitions with their own locations and the refresh of a frame, and comes before Spark caches a listing. `MSCK REPAIR TABLE` had the same flaw, and dropped the partitions that had been moved aside. It now settles first.

**Test.** `ProgramWritesTest.aProgramThatReadsOrDeletesFindsNoHalfOfAnotherJobsKilledSave`. Its three new cases were seen to fail without the fix.

**Cost.** Two more calls to the file system for each folder or file that Spark is asked to list, on up to 16 threads. Their time was not measured on a real object store.
