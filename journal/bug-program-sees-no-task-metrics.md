# Open: A program's listeners and metrics see none of its tasks

**How it shows.** A `SparkListener` that adds up its tasks' metrics, as one does to log the rows that a job has read, gets no event for the tasks that the pool runs, and so reports 0. The status tracker shows an action as a job with no stages, `getRDDStorageInfo` is empty, and a query's `executedPlan` has no operators with metrics. The rows are not affected.

**Cause.** The tasks belong to the pool's driver. The program's own Spark context hears only that an action has begun and ended.

**State.** Open, and not tried. The pool's tasks are not the program's: one may map several inputs, and an input is mapped on r nodes.

**For users.** Count with `observe()` or an accumulator, and see `carpool report --stages`.

**Test.** `known-bugs/run program-sees-no-task-metrics` is expected to fail.
