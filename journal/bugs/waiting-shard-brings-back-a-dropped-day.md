# A waiting shard brought back part of a dropped day

**Found by:** testing of suspected losses.

**How it showed.** One shard stored a late file of a day, the day was dropped, and the last shard brought it back with only that file.

**Cause.** Dropped partitions were checked when each shard was stored, and not when the load was completed.

**Fix.** The commit checks every shard against them, and names those to run again. A shard now leaves out a dropped partition and says so even if it is given just that folder, because it cannot take `--again`. A sync checks for dropped partitions in its commit too.

**Test.** `ShardedAppendTest.aWaitingShardDoesNotBringBackADroppedDay` and `SyncTest.aSyncDoesNotBringBackADayThatIsDroppedMeanwhile`. Both were seen to fail on the code of 0.4.0, where the dropped day came back with only the late file's row.

**Cost.** Those shards run again.
