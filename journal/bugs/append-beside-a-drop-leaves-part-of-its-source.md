# A table that was dropped during an append came back with only part of the source

**Found by:** testing of suspected losses.

**How it showed.** An append passed over the table's one day. The table was dropped while it read the second, and came back with only that one.

**Cause.** The commit looked for files that the table had gained, but not for those that it had lost.

**Fix.** An append, a sync and each shard note what they passed over (`PassedOver`). The commit requires that the table still has those files, and that the partitions which were left out are still dropped. That also covers a table that was replaced, which keeps its id. A drop of segments likewise fails if one of them has been replaced since it was chosen.

**Test.** `SafeAppendTest.anAppendFailsIfTheFilesThatItPassedOverAreLostMeanwhile`, `SyncTest.aSyncFailsIfTheFilesThatItPassedOverAreLostMeanwhile` and `ShardedAppendTest.aWaitingShardRunsAgainIfTheTableWasDroppedOrReplaced`. All three were seen to fail on the code of 0.4.0, where the append, the sync and the last shard succeeded although the table had lost the files that were passed over.

**Cost.** The overtaken command must be run again. A waiting shard keeps a number in the catalog for each file that it passed over.
