# The shutdown hooks of a jar's tasks did not run when the job ended

**Found by** the testing of clients and connectors.

**How it showed.** Tasks wrote through a buffered client that a shutdown hook closed. The job completed, and 4,096 of its 10,000 rows had arrived. Spark delivers all.

**Cause.** The shared executor outlives the job.

**Fix.** `OwnShutdownHooks` notes each hook that a program's own classes add, directly or through Scala or Guava. When the program has ended, the driver [has them run](hooks-are-skipped-on-a-busy-pool.md) before the job is complete, and waits up to 30 s for those of each executor.
As in Spark, the job does not fail if a hook throws. [Executors that end with their program](../program-executors.md) have since replaced this fix.

**Test.** `OneExecutorTest.theShutdownHooksOfTasksHaveRunWhenTheJobIsComplete`. It was seen to fail without the fix.

**Cost.** Each task of a program carries one more accumulator.
