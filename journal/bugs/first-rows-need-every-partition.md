# `take`, `first` and `show` computed partitions that Spark would skip

**How it showed.** A DataFrame's `take`, `first`, `head`, `tail` or `show` failed on a bad row in another partition, although one partition had enough rows. So did an RDD's `take` if the RDD was cached. An accumulator also counted the rows of those partitions.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** A limit was planned as a stage that takes the first rows of every partition. A cache was one stage, which ran as a whole when any of it was read.

**Fix.** `PoolExec` collects a limit with Spark's own `executeTake`, which tries one partition and then more. A `Cache` ships a stage for just those partitions that are wanted and not yet kept. A checkpoint is still computed as a whole, and so is [a cache that Spark would fill](show-no-longer-fills-a-cached-join.md).

**Test.** `odd_actions.py` in `StockProgramsTest`.

**Cost.** `show` on a filter that few rows pass takes several actions in turn, as in Spark, where it took two stages. A cache that is read partition by partition, as by `toLocalIterator`, has a stage for each.
