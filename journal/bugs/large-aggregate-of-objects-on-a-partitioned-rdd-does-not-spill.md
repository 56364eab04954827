# Open: A large aggregation of objects on a partitioned RDD runs out of memory

**How it shows.** A jar aggregates by key on an RDD that already has that partitioner, its values are not numbers, strings or tuples of those, and one partition's totals do not fit in the heap. The job fails, where Spark would spill.

**Found by.** A review of [the fix that caused it](large-aggregate-loses-transient-fields-of-a-reused-value.md).

**Cause.** Carpool spills values instead of totals, and only immutable values can safely wait.

**State.** Open. Spilling the objects themselves [gave wrong totals for a reused one](reused-value-is-summed-wrongly-without-a-shuffle.md), and spilling copies lost transient fields and identity. A failure is the lesser harm, so the fix stands.
Spilling the totals, as Spark does, would make the result depend on a node's memory.

**For users.** Give the RDD more partitions.

**Test.** `known-bugs/run large-aggregate-of-objects-on-a-partitioned-rdd-does-not-spill` is expected to fail.
