# A pause of 8 s repeated finished `foreachPartition` tasks, or failed a write to a database

**How it showed.** A node was paused for 8 s, and came back with everything. A `foreachPartition` completed with some rows sent twice. A `df.write.jdbc` failed with "its result was lost", after it had written all its rows.

**Found by.** A tester of programs.

**Cause.** A running task with side effects was given 20 s to be heard from, but a finished one's result was not. If the node fell silent between the task's end and the fetch of its result, that counted as lost at once.

**Fix.** `Deliveries` asks again for such a result until its node has been silent for the same 20 s. A node that answers and lacks the result is believed at once, as before.

**Test.** `FinishedWritesTest.aResultIsWaitedForIfItsNodePausesAsItsLastTaskEnds`.

**Cost.** If the node has really gone, the task is repeated, or the write fails, up to 20 s later. Meanwhile the results of the stage's later tasks stay on their own nodes.
