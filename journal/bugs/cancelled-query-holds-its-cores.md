# A cancelled query kept computing, and later jobs waited behind it

**How it showed.** A self-join on `levenshtein` was cancelled. Its tasks kept their cores, and a query of 3 s had not ended after 90 s.

**Cause.** A kill only sets a flag, which a task looks at once for each block. Nothing followed up on a task that did not end. A withdrawn task was not even killed while its stage had other tasks on that node.

**Fix.** Each withdrawn task is killed at once. `TaskReaper` interrupts its thread after 5 s, and replaces its executor after 20 s, counting only the time in which the node answers. The executor's other tasks are preempted: they run again, and
nothing counts against their inputs or their node. The executor stays while it runs a task with side effects, or one that has been preempted twice. That is decided under the scheduler's lock, so no such task can start meanwhile.

**Rejected.** Spark's own task reaper, which ends an executor whatever else it runs. That would fail a neighbour's JDBC write.

**Test.** `ProgramWritesTest.aTaskThatIgnoresItsKillEndsWithItsExecutorButNotWhileItsNeighbourWrites`, and `LongTaskTest.aTaskIsPreemptedTwiceAtMostAndThatIsNoFailure`.

**Cost.** Preempted tasks lose their progress, and the new executor is cold. That can also follow from a speculative copy that lost and is slow to stop.
