# A filter on a partition folder made a shuffle that a query reads twice run twice

**How it showed.** A program gave one day's 100 rows a random token, repartitioned them, and used that frame twice in one query. The readers saw 200 tokens, and an accumulator counted 200.

**Found by.** A tester, who compared programs with stock Spark.

**Cause.** `StageCutter.once` compared Spark's canonical plans, in which a `Snapshot` is compared by identity. `PruneFolders` makes a new one for each reader.

**Fix.** `CanonicalPlans` puts one snapshot in place of all that name the same chunks, in the plans that are compared and no others.

**Test.** `ComputedOnceTest.twoSnapshotsOfTheSameChunksShareAShuffle`.

**Cost.** None.
