# `aggregateByKey` on a partitioned RDD gave wrong totals if the program reused its value object

**How it showed.** A jar's RDD already had the partitioner that `aggregateByKey` or `combineByKey` asked for, and its `mapValues` filled one object again for each record. Each record counted with the last value of its partition.

**Found by.** A tester, while comparing a jar with stock Spark.

**Cause.** To give [the same order whether or not it spills](rdd-order.md), `StableOperators.Combiner` put all the records into a sorter, by reference, and folded them only then.

**Fix.** It folds each value as it arrives, in the rounds that the map side of a shuffle uses, and then merges the rounds' totals. `groupByKey` is as before, since Spark keeps its values by reference too.

**Test.** `StableRecordsTest.everyOperatorThatSpillsGivesTheSameSequenceAsWithAmpleMemory`.

**Cost.** The totals of one round, of up to 100,000 keys and a million records, must fit in memory, as on the map side. Over several rounds, a sum of doubles may differ in its last digits from an earlier build's.
