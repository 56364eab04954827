# A large aggregation of objects on a partitioned RDD ran out of memory

**How it showed.** A jar aggregated by key on an RDD that already had that partitioner, its values were not numbers, strings or tuples of those, and one partition's totals did not fit in the heap. The job failed, where Spark would spill.

**Found by.** A review of [the fix that caused it](large-aggregate-loses-transient-fields-of-a-reused-value.md).

**Cause.** Carpool spilled values instead of totals, and only immutable values can safely wait.

**Attempts that failed.** Spilling the objects themselves [gave wrong totals for a reused one](reused-value-is-summed-wrongly-without-a-shuffle.md), and spilling copies lost transient fields and identity.

**Fix.** From the first value that may be mutable, `SpillingTotals` asks Spark for memory, and moves the totals to the disk when it gets none. Spark would then start a second total for a key and merge the two, which makes a sum of doubles depend on the node's memory. Carpool reads the first total back and goes on with it. The totals are kept in the RocksDB that comes with Spark. They are copied as a cache's objects are, with their transient fields.

**Test.** `StableRecordsTest.totalsOfObjectsComeBackWholeAndInTheSameOrder`.

**Cost.** A total is read and written again each time that its key returns after a spill. If totals grow with each value and the keys come in no order, that is far slower than Spark's merge, and more partitions are still the cure. On a busy host, one task with 900,000 records, 300,000 keys and about 1 GB of totals took 350 s. RocksDB stalled its writes for much of that time, while it compacted. A tester had suspected a hang there.
