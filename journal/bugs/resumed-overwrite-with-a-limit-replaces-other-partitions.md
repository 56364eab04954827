# A resumed dynamic overwrite replaced other partitions than its first try

**Found by** reading `Repeatability`, and asking what Spark's `deterministic` leaves out.

**How it showed.** `INSERT OVERWRITE days PARTITION (day) SELECT ... LIMIT 1` committed its file, and the metastore failed before the statement was confirmed. The retry read the source from the pool's cache, whose rows come in another order. It exited with 0, and two partitions had been replaced.

**Cause.** The repeat was allowed because Spark calls the query deterministic. That says nothing about the order of the input, nor about an input that has changed between the tries.

**Options.**

| Option | Outcome |
|---|---|
| Add `LIMIT`, windows, `first` and `dropDuplicates` to the list of what may differ | Not built. It refuses nearly every deduplicating overwrite, and still misses a changed source. |
| Finish the first commit if it was whole, and undo it otherwise | Not built. Hive moves a SerDe table's files one by one, and deletes the old ones first, so there is nothing to undo with. |
| **Record the partitions before each commit, and let a repeat commit only if it replaces them all** | Chosen (`ReplacedPartitions`). It judges no query, and is the same for both kinds of table. |

A repeat that would leave one out fails before its commit, names the partitions, and asks what became of the statement.

**Test.** `InterruptedWriteTest.anOverwriteIsRepeatedOnlyIfItReplacesAllThePartitionsOfItsEarlierTry`, for both kinds of table. It was seen to fail without the check.

**Cost.** A dynamic overwrite in a script lists its new files and makes two more transactions in the journal. A refused repeat has already run its tasks.

**Limits.** Over 1,000 partitions are recorded as one digest, and a repeat must then replace exactly the same ones. A try of release 0.5.0 left no record, so its repeat is not checked.
