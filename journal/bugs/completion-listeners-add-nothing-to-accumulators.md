# What a task's completion listener added to an accumulator was lost

**How it showed.** A function that counted in `addTaskCompletionListener`, before a shuffle, left its accumulator at 0. A failure listener was never called, and `isFailed()` was false in a task that had thrown, so a listener that commits or rolls back always committed.

**Found by.** A developer, while comparing programs with stock Spark.

**Cause.** An input's accumulators were read when its rows ran out, and its listeners ran only afterwards. Its context was always marked as completed without an error.

**Fix.** The program's code has a context of its own (`Subtask`), which ends before the accumulators are read and the output is kept. An exception marks it as failed, as in Spark.

**Test.** `ProgramsWorld.java` in `StockProgramsTest`.

**Cost.** The thread's context is switched for each row that leaves a program's stage. This was not measured.
