# A large `aggregateByKey` on a partitioned RDD no longer spilled, and ran out of memory

**How it showed.** A partition had 900,000 texts of 3 KB under 90,000 keys, and `aggregateByKey` gathered them into lists. The task ran out of heap on every node. Above 100,000 keys or a million records, `mergeCombiners` was also called, which Spark does there only after a spill.

**Found by.** A tester, while comparing a jar with stock Spark.

**Cause.** The first fix for [reused values](reused-value-is-summed-wrongly-without-a-shuffle.md) folded in rounds that ended by counts alone, and then merged the rounds' totals. No release had it.

**Fix.** `ArrivalFold` adds each value at once until the totals reach 64 MB, or less on a small heap. Later values wait in the sorter, which can spill, and are then added to the same totals in their order of arrival. At first mutable values waited too, as copies, which [gave wrong totals](large-aggregate-loses-transient-fields-of-a-reused-value.md). Now only immutable ones do.

**Test.** `StableRecordsTest.totalsThatDoNotFitSeeEachValueAsItArrivedAndAreNeverMerged`.

**Cost.** If the values may be mutable, a partition's totals must fit in memory.
