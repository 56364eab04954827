# A join failed on the rows of partition folders that Spark never reads

**How it showed.** `events JOIN calendar USING (day) WHERE era = 'new' AND CAST(code AS INT) > 50` failed with `CAST_INVALID_INPUT`. The bad codes were all in the one day of five that the join leaves out.

**Found by.** Testing of the SQL core's design.

**Cause.** `PruneByRows` treated pruning only as a saving. It kept the whole scan if over 75% of the rows were left, and it kept all the rows of a chunk that held several folders.

**Fix.** If anything between the scan and the join may throw, a filter right above the scan drops the rows of the rejected folders. The saving now decides only which chunks are read. `FolderScans` follows the key down to the scan.

**Siblings.** The same holds for computed keys and timestamps, for a key that passes through a window, a generator, distinct counts or another join's broadcast, and for a side of up to 10 MB, which Spark broadcasts and Carpool may shuffle.

A program or a script that reads a lake's files in place failed in the same way. The planner does not know those folders, and may not fetch a side that reads files or runs users' code ahead of its join. There `FolderSemiJoins` puts a semi-join with a broadcast of that side right above the scan.

The same code could also [lose rows](join-gets-other-keys-than-those-it-pruned-by.md).

**What is left.** A small side that runs users' code, or reads a Hive SerDe table or a database, cannot be computed twice. It drops folders only if it is broadcast, and joined on one key. Iceberg's scans get no such semi-join. Neither case was tried.

**Test.** `RejectedFoldersTest`.

**Cost.** A scan that gets such a filter may no longer share its shuffle with other jobs. A shuffled side of up to 10 MB is read once more, to learn its keys. Neither was timed.
