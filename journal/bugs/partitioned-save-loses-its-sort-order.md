# A sorted DataFrame that was saved with `partitionBy` lost its order

**How it showed.** `df.sortWithinPartitions("day", "id").write.partitionBy("day")` wrote files whose rows were out of order, once one task had over 100 MB or so.

**Found by.** A tester who used the pool as a client would.

**Cause.** The program's process delivers a copy of the job's output with Spark's writer, which sorted it again by the partition columns alone. That sort is not stable once it has spilled.

**Fix.** The delivery uses the pool's stable sort.

**Test.** `odd_actions.py` in `StockProgramsTest`.

**Cost.** None that was seen.
