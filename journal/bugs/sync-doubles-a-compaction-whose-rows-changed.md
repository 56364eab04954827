# A sync doubled rows that were changed and compacted into another partition of their day

**Found by** a review of [the same fix for appends](append-doubles-a-compaction-into-a-new-partition.md).

**How it showed.** Upstream replaced `day=1/batch=1` and `batch=2` with `batch=3`, and changed the rows. A sync without `--delete` kept the old batches and added the new one.

**Cause.** A sync looked only for the sampled rows of the lost files.

**Fix.** A sync is refused if it would store files for a day of which it keeps a partition that the source has emptied. It names `--delete`, and now takes `--confirm-new`, after which it does not ask about those files again.
A partition that still has files raises no doubt, so rewritten partitions can be synced one by one.

**Rejected.** Comparing only the rows where no folder names a date would spare the question when `region=eu` is archived and `region=us` corrected. But the folders look the same when `run=1` is merged into `run=2` with changed rows.

**Test.** `SafeAppendTest.aCompactionIntoAnotherPartitionOfItsDayIsRefused` and `SyncTest.aCopyOfTheSourceOrALostPartitionIsAskedAboutOnce`. Each was seen to fail without the fix.

**Cost.** A sync of a source that clears away partitions within a day, or has no dates, needs `--confirm-new` or `--delete`.
