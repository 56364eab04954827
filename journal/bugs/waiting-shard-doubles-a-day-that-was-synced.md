# A waiting shard added the old version of a day that was synced meanwhile

**Found by:** testing of suspected losses.

**How it showed.** One shard stored a day. Its source was made anew with that day restated, and was synced. The last shard then added the old version too.

**Cause.** The commit looked for newer files only in roots that shared a name with the shard's, and told newer from older by the clients' clocks.

**Fix.** Each shard stores a `ShardBasis`, with a hash of the table's files in its partitions that came from the same path or from a copy of it. The commit takes that hash again, and names the shards for which it differs.

**Test.** `ShardedAppendTest`: `aWaitingShardRunsAgainIfItsSourceWasMadeAnewAndSynced` and `aWaitingShardRunsAgainIfItsSourceWasMovedAndSynced`. Both were seen to fail on the code of 0.4.0, whose last shard completed the load and left both versions of the day in the table.

**Tried or rejected.** Refusing after any change to the table is simpler, but another day or another depot would then make terabytes load again.

**Cost.** In a table without partitions, any other load between the shards makes them run again. A waiting shard of 0.4.0 has no basis, and runs again if the table has such files at all.
