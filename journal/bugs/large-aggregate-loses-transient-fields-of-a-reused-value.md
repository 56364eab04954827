# A large `aggregateByKey` on a partitioned RDD folded copies of its values

**How it showed.** A jar's function read a transient field of its values, or compared a field with a constant by `==`. Once the totals were large, it counted 265,980 of 1,500,000 records. A reused object's transient field gave wrong sums too.

**Found by.** A review and a tester of [the fix that made such an aggregation spill again](large-aggregate-on-a-partitioned-rdd-no-longer-spills.md).

**Cause.** Values that waited in the sorter came back as serialised copies, which lack transient fields and identity. Spark never serialises them.

**Fix.** Only numbers, strings and tuples of those wait in the sorter. From the first other value, each is added as it arrives, and the totals stay in memory.

**Test.** `StableRecordsTest.totalsThatDoNotFitSeeEachValueAsItArrivedAndAreNeverMerged`.

**Cost.** With other values, a partition's totals must fit in memory, where Spark would spill them. Such a job now fails rather than answer wrongly, and needs more partitions.
