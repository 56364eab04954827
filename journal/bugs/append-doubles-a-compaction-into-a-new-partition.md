# An append doubled rows that were compacted into a new partition

**Found by:** testing of the fixes to loading.

**How it showed.** Upstream replaced `day=D/batch=1` and `batch=2` with `batch=3`. An append then gave the table each row twice. So did a sync without `--delete`.

**Cause.** The loader looked for lost files only in the partitions that gained files.

**Fix.** `MovedRows` has two rules.

- An append is refused if its source has lost or changed a file of the same date, in whichever partition. Where no folder names a date, all partitions have the same one. This needs no samples, so it holds for changed rows and for older tables.
- The table keeps hashes of the first and last row of each file in a partition. An append or a sync is refused if its files have both rows of a lost file of any date. That is not asked where a sampled row is already in two partitions, as in daily snapshots.

Doubting every lost sibling was rejected, since it would refuse each night of a source with `month=/day=` folders whose old days are deleted.

**Limit.** [Rows that move to another day and also change](append-doubles-rows-that-moved-and-changed.md) look like a new day beside a deleted one. A sync [got the first rule later](sync-doubles-a-compaction-whose-rows-changed.md).

**Test.** `SafeAppendTest.aCompactionIntoAnotherPartitionOfItsDayIsRefused` and `aCompactionIntoAnotherDayIsRefusedByItsRows`. The three tests after them hold the cases that need no option. Each test that is named here was seen to fail without the fix.

**Cost.** The catalog has two more hashes for each file. An append of one folder also lists those of the table's other partitions. While the table has rows of deleted files, the new files are counted and read once more.
A source that clears away partitions within a day, or has no dates, needs `--confirm-new`.
