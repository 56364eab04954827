# A join got other keys than those by which its folders were pruned

**How it showed.** A partitioned table was joined by day to `(SELECT day FROM a JOIN b ... LIMIT 1)`. Every day had 200 rows, yet the job counted none.

**Found by.** Reading `PruneByRows` while fixing [another bug](join-fails-on-folders-that-spark-prunes.md). It was shown in a unit test, and not on a pool.

**Cause.** The small side's rows were fetched, and folders left out, before the other rules had run. Those then planned the inner join in another way, so the limit picked another day. Ties in a ranking could do the same.

**Fix.** From revision 4 on, no rule changes a side by which folders were pruned (`PruningJoin.wasPrunedBy`).

**Not taken.** A first version did not prune by a side whose rows might depend on its layout. That would have failed jobs that rely on the pruning to spare a cast.

**Test.** `RejectedFoldersTest.theJoinGetsTheRowsByWhichFoldersWerePruned`.

**Cost.** None is expected, since that side has already run as it is.
