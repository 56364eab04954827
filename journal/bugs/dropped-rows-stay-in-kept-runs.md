# Dropped rows stayed in kept runs for eight days

**Found by** a review of what the guides already admitted.

**How it showed.** After `drop --partition`, the nodes still had that day's rows in indexes and other kept runs. Spark keeps none.

**Cause.** Only a later stage of the same family deleted runs, and only those whose first chunk had gone. A slice's id depends on a job's plan, so nothing else could tell which chunks a run had.

**Fix.** A run's name has its *span*: the number and a hash of the table's chunks from its slice's first to its last. Whenever a segment has gone, and once an hour, `DroppedRows` asks each node for its spans, and has it delete those that no table or snapshot has.
A node that was away is asked when it is back, and a new driver asks all.

| Option | Why not |
|---|---|
| Deleting all of the table's runs | A table that loses its oldest day each night would be shuffled whole each night |
| Sending the nodes the chunks that went | A node that is away, or a new driver, would miss them |
| Listing a slice's chunks in its runs | Every task would carry up to 100,000 digests |

**Test.** `BetweenNightsTest.aDroppedDaysRunsGoAndOtherDaysStay` drops a day from the middle of a slice. It fails with the planted bug `dropped-rows-stay-in-runs`.

**Cost.** About 40 bytes from each node for each distinct span, after each drop or sync. A job whose filter skips folders within a slice shuffles that slice again if one of the skipped folders is dropped.

**Limits.** Replies and the results of stripes are computed from rows, and do not know their chunks. They go when their job next runs, or after eight days. For a copy of a lake's table only a slice's first chunk is followed.
