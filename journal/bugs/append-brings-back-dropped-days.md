# An append brought back the days that `drop --before` had removed

**How it showed.** The nightly routine appends a table's folder and drops what is old. The next append loaded the dropped days again.

**Cause.** Only a table's segments said which files it had had.

**Fix.** `drop --before` moves its segments' folders and load ids into the table's `LoadHistory`, which outlives an `INSERT OVERWRITE`. `drop --segment` still forgets them.
A copy of the source, with new times, still brought back an expired day that an earlier release had loaded, since its stamps have no digests. The history now marks
such stamps, and `EarlierLoads` refuses a file that has the path of one. That needs an append to have seen the file before its segment is dropped.

**Tests.** `LoadHistoryTest.anExpiredLoadIsRememberedThroughOverwritesAndRenames` and `ShardedLoadTest.neitherAShardNorAnAppendBringsBackWhatHasExpired`; `LoadedFilesTest.theFilesOfAnEarlierReleaseAreNotLoadedAgain`.

**Cost.** A table's record keeps four numbers for every file that has expired, until the table is truncated or replaced. Days that an earlier release dropped are not known.
