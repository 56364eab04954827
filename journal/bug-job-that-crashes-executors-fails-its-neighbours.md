# Open: A job that crashes executors can fail a sound job beside it

**How it shows.** A jar's function ends its executor with no shutdown hook: native code crashes, or it calls `Runtime.halt`. A sound job with a long task in that executor fails with "failed 16 times … ExecutorLostFailure".

**Cause.** Nothing tells the driver which task ended the executor, so each of them loses one of its 16 tries.

**State.** Open. [A lack of heap and `System.exit`](bug-job-out-of-memory-fails-its-neighbours.md) are fixed, since both leave word of the task. Excusing the older of two stages would give a guilty old stage longer to harm a sound young one.
A fix would run stages that have lost executors together on different nodes, until one of them loses an executor alone.

**For users.** Cancel the job that crashes, and run the other again.

**Test.** `known-bugs/run job-that-crashes-executors-fails-its-neighbours` is expected to fail. [Its folder](../known-bugs/job-that-crashes-executors-fails-its-neighbours/README.md) has the full description.
