# Open: A cancelled query keeps computing, and every later job waits behind it

**How it shows.** A self-join of 200,000 rows on `levenshtein(a, b) < 3` is started and then cancelled. The job is `cancelled` at once, but its tasks keep their cores: the executors use 182 more CPU seconds in the next 90 s. A query that took 3 s before has not ended by then, and `status` shows every node up. Nothing tells the operator which executors to restart.

**Cause.** `PinnedTasks.killTasksOn` in spark/src/main/scala/org/apache/spark/scheduler/carpool/PinnedTasks.scala only sets the task's flag. `BlockSource.batches` in spark/src/main/scala/carpool/spark/task/BlockScanExec.scala looks at it once for each block, and one block can mean hours of joining. Nothing follows up on a task that was killed and does not end, and the scheduler no longer knows of it.

**State.** Open. No fix has been tried yet, so none has failed or cost anything.

**For users.** A cancelled query can keep its cores, so later jobs wait. Restart the busy nodes.

**Test.** `known-bugs/run cancelled-query-holds-its-cores` is expected to fail. [Its folder](../known-bugs/cancelled-query-holds-its-cores/README.md) has the full description.
