# An asynchronous action could not be cancelled

**How it showed.** `countAsync` and its kin returned only when they had ended. So `cancel()` after a timeout stopped nothing, and a failure was thrown by the call instead of being in the future.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** Every job was run in the thread that submitted it.

**Fix.** These five actions run in a thread of their own, and their future has the id by which `cancel()` finds them. `SparkContext.submitJob` still blocks, since Spark Connect calls it with settings that only its own thread has.

**Test.** `ProgramsWorld.java` in `StockProgramsTest`.

**Cost.** None.
