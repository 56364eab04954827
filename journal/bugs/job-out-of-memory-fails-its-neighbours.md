# Jobs that ran out of memory killed executors until a sound job beside them failed

**How it showed.** Two queries whose every task ran out of memory killed about 30 executors. A sound job with long reducers then failed with "failed 16 times … ExecutorLostFailure".

**Cause.** An `OutOfMemoryError` in a task ended its executor. The guilty job had 16 tries for each input, and each death also used up a try of every other task in that executor.

**Fix.** A task that runs out of heap now fails alone, and its executor lives on (`OutOfHeap`). The executor still ends if the error strikes one of its own threads or a class's initializer.
The guilty input gets [a few tries on the largest node](task-short-of-memory-never-reaches-a-large-node.md), and then fails its job.
For a minute after one stage has run out of memory, a lost executor uses up no try of other stages' inputs, up to 100 losses for each.
A heap that one task fills may throw the error in a sound task too, so an input has eight reserved tries instead of two while another stage is also running out.

**Tests.** `MemoryTest.aSoundStageOutlivesTheExecutorsThatOtherStagesKill` and `StockProgramsTest.aTaskThatFitsNoHeapFailsItsJobAndKillsNoExecutor`.

**Considered.** Charging a death to the youngest stage in the executor would fail sound jobs that start beside a guilty one. Running a suspect in an empty executor would make it wait for other jobs' long tasks.

**Cost.** None in a sound job.

**`System.exit` in a task** did the same harm. A shutdown hook of the executor now tells the driver which task called it (`ExitingTasks`). That uses up one of its three tries, and none of the other tasks'.
A task that may have written to a sink is not run again, whichever of them it is. The tests are `ProgramWritesTest.aTaskThatCallsSystemExitIsToBlameForItsExecutorsEnd` and `MemoryTest.anExecutorThatAnotherTaskEndsUsesUpNoTries`.
[A crash](job-that-crashes-executors-fails-its-neighbours.md) runs no hook, so the stages that it strikes are kept apart instead.
