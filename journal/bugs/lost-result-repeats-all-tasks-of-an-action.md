# One lost result repeated all the tasks of an action

**How it showed.** A node lost the result of a task that ran the program's code, and the task then returned something else. Every task of the action ran again, with its side effects.

**Cause.** The stage started again under a new name, so that it could accept other results. Under that name it found none of its outputs.

**Fix.** Until the driver has read all of such a stage's results once, `MapOutputTracker` accepts the new result in the place of the lost one, and the others stay. Its checksums are not journalled, since no later try reuses an action's results.

**Attempts.** Starting the stage again under its own name failed: nodes still listed results that they had lost, and each start met the same loss. Allowing changes only until the stage was ready failed too: a node notices the loss of its own results only when it reads them.

**Test.** `ProgramsTest.anActionWhoseResultsAreLostRunsAgainThoughTheyThenDiffer` now also counts the runs of the task whose result survives.

**Cost.** The driver reads such results twice. A task whose own result is lost still runs again, as in Spark. If rows of an earlier stage are lost and differ once such tasks have begun, the program fails without the two further tries that it had.
