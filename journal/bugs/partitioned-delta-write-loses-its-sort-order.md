# A sorted DataFrame that was saved to Delta Lake with `partitionBy` lost its order

**How it showed.** `df.sortWithinPartitions("day", "id").write.format("delta").partitionBy("day")` wrote files whose rows were out of order once a task's sort had spilled. No row was lost.

**Found by.** A review of [the fix for Spark's own formats](partitioned-save-loses-its-sort-order.md).

**Cause.** Delta Lake's writer cannot see the order of a query that the pool runs, so it sorted the rows again by the partition columns alone. It adds that sort after planning, and Spark's sort is not stable once it has spilled.

**Fix.** In a program's process, any sort that a library adds after planning runs as the pool's stable sort (`LibrarySorts`).

**Test.** `odd_actions.py` in `StockProgramsTest`, which adds the sort as Delta Lake does.

**Cost.** None that was seen.
