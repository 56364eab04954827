# `aggregateByKey` on a partitioned RDD gave wrong totals if the program reused its value object

**How it showed.** A jar's RDD already had the partitioner that `aggregateByKey` or `combineByKey` asked for, and its `mapValues` filled one object again for each record. Each record counted with the last value of its partition.

**Found by.** A tester, while comparing a jar with stock Spark.

**Cause.** To give [the same order whether or not it spills](../rdd-order.md), `StableOperators.Combiner` put all the records into a sorter, by reference, and folded them only then.

**Fix.** The first attempt folded in the rounds that the map side of a shuffle uses, and merged the rounds' totals. It [could not spill](large-aggregate-on-a-partitioned-rdd-no-longer-spills.md). Now `ArrivalFold` adds each value at once while the totals are small, and lets only immutable values wait. `groupByKey` is as before, since Spark keeps its values by reference too.

**Test.** `StableRecordsTest.totalsThatDoNotFitSeeEachValueAsItArrivedAndAreNeverMerged`.

**Cost.** It is on [the page of the second attempt](large-aggregate-on-a-partitioned-rdd-no-longer-spills.md).
