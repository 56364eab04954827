# Limit: A program sees no metrics of its shuffles, its caches or its plans' operators

**How it shows.** A task's `shuffleWriteMetrics` and `shuffleReadMetrics` are 0, `getRDDStorageInfo` is empty, and a query's `executedPlan` has no operators with metrics. The rows are not affected.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** A query is planned again for the pool's shuffle, so the operators that run are not those of its `executedPlan`. Shuffles and caches are encoded, and kept, outside the task's Spark code.

**State.** Open. The operators' metrics [do reach the program](delta-statements-say-they-changed-no-rows.md), but they belong to the stages' copies. The pool also shuffles where Spark does not, as for a broadcast, a sample or a cache, so its numbers would not be Spark's.

**For users.** Count with `observe()` or an accumulator, and see `carpool report --stages`.

**Outcome.** This is a stated limit in [the guide](../../docs/python.md).
