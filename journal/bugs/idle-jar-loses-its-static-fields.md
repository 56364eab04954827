# An idle jar lost its static fields when another job waited

**How it showed.** A jar's tasks set a static field, and its main method then did something else for 30 s. Another job wanted executors, and got the jar's room.
The jar's next action ran in new executors and read 0, and a cached singleton could no longer be read. Alone on the pool, the same jar was right.

**Cause.** `ExecutorSets` ended any idle set for one that waited, so that no program could wait for another that waits for it. We took that for Spark's dynamic allocation, which a user of Spark chooses, and ours had not.

| Option | Why not |
|---|---|
| A jar keeps its room until it ends | A node of under 2.8 GiB has room for one set. A jar that starts another job and waits for it would wait for ever |
| Replace the executors, and fail the jar when it comes back | Most jars keep no state, and would fail because of their neighbours |
| Look for static fields in the jar's classes | Every Scala object has one, and a library's state counts as well |
| Idle sets do not count at all | Twelve idle executors are 4 GB, and the kernel would then choose which to lose |
| **Idle jars do not count, up to twice the room** | Idle executors may take half of a node's memory, not a quarter |

Beyond that a job waits. Only if every set has been idle for ten minutes, and a job has waited as long, is the set that has been idle longest ended. Its program's later stages then fail with the reason, and one that needs no more executors completes.
We end a jar's set and do not fail the waiting job, since the jars may be waiting for just that job.

A Python program that ships a jar is treated alike. SQL scripts and notebooks still give way: a notebook would hold its room for days.
