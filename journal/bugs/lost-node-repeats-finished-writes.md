# The loss of a node repeated the tasks that had finished there

**How it showed.** A jar inserted 2,400 rows into a database with `foreachPartition`, one transaction for each task. A node was killed after its tasks had finished, while one on another node still ran.
The job completed with 3,000 rows. Stock Spark repeats no task whose result its driver has.

**Found by.** A developer, while checking programs' writes.

**Cause.** An action's results are map outputs. Small ones stayed on their tasks' nodes until the last task had ended, and were made again if they were gone by then.

**Fix.** If a stage's tasks may have side effects, the driver's node fetches each result as soon as it is accepted (`Pushes.fetchEagerly`).

**Test.** `FinishedWritesTest`.

**Cost.** Such a stage makes up to one more call for each task. As in Spark, a task still runs again if its node dies between its write and the arrival of its result.
