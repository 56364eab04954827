# Open: A large `aggregateByKey` on a partitioned RDD is wrong if its reused value has transient fields

**How it shows.** A jar filled one object again for each of 20,000 records, and summed a transient field of it into totals of 8 KB each. The sum came out as 370,052,903 instead of 199,990,000. It was right with small totals, and with a new object for each record.

**Found by.** A review of [the fix that made such an aggregation spill again](bug-large-aggregate-on-a-partitioned-rdd-no-longer-spills.md).

**Cause.** Once a partition's totals reach 64 MB, or less on a small heap, values wait in a sorter, and are copied by serialising them. That leaves out transient fields.

**State.** Open. Two fixes were tried for reused values. [The first](bug-reused-value-is-summed-wrongly-without-a-shuffle.md) added every value at once, in rounds, and ran out of memory on large totals. The second, which stands, spills but leaves this case. Nothing was tried for transient fields themselves, for lack of time to test a third change, so a fix may well be possible.

The second fix has another limit: if the values cannot be serialised at all, a partition's totals must fit in memory.

**For users.** Make a new object for each record, and keep what the aggregation reads in fields that are serialised.

**Test.** `known-bugs/run large-aggregate-loses-transient-fields-of-a-reused-value` is expected to fail.
