# A queued program overwrote a table from its need's old output

**How it showed.** After a rerun of its night, a program that was waiting in its pod started before its need had run again, and deleted appended rows.

**Cause.** It got the later night's tables, but kept its posting, so nothing held it back.

**Fix.** The submission takes such a job back from its pod, in the same transaction. The leader cannot post a job that has joined another night since
it looked. A try that begins after a later night has joined goes back to wait too, and a running one keeps the outputs that it began with.

**Test.** `JournalTest.aJobThatHasNotStartedWaitsForTheLaterNightsRunOfItsNeed`.

**Cost.** The job loses its place in the queue.
