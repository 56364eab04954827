# A killed map task could leave a short output, which a later run reused

**How it showed.** A `mapPartitions` function stopped early when `TaskContext.isInterrupted` was true. Its action was cancelled and then run again, and counted 2 rows of 5. A function that catches its thread's interrupt and goes on can do the same.

**Cause.** Spark drops the result of a task that was killed. But a map task had by then handed its output to the daemon, and a stage that starts again reuses all that the daemons have. A scan looks for a kill only when it is asked for rows, so nothing looked after the function had stopped asking.

**Fix.** A map task checks for a kill after its last row, before it hands its output over.

**Test.** `ProgramWritesTest.whatAKilledMapTaskMadeOfPartOfItsInputIsNotReused`.

**Cost.** None.
