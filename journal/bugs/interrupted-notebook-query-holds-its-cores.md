# A notebook's interrupted query went on running

**How it showed.** After `interruptAll()`, the function in a query's first stage was still being called, and other jobs waited behind it.

**Cause.** An action that ended early released only its last stage. The earlier ones stayed claimed for later queries, and a claimed stage was never cancelled.

**Fix.** `StageRuns.forAction` counts the running actions that wait for each stage. When the last of them is cancelled or fails, an unfinished stage is cancelled. A later action starts it again and reuses its map outputs.
A thread that is interrupted sends `Request.Cancel`, and still waits for the answer, because a write may have finished meanwhile. This covers actions, writes, broadcasts and subqueries.

**Test.** `ProgramWritesTest.aCancelledActionSavesNothingAndItsEarlierStagesStop` cancels by a tag, as Spark Connect does, and then runs the same query to its end.

**Cost.** A program that catches a failure and tries again must finish the stages that were stopped.
