# A late retry of `spark-sql` was taken for another task's, and inserted twice

**Found by** the testing of the clients and connectors.

**How it showed.** Two tasks shared a run id and differed in `--name`. After seven other commands, the retry of the second repeated its complete `INSERT`.

**Cause.** A remembered run did not keep its application's name, and `ProgramNames` took the first name that matched. That was the other task's, which had written nothing.

**Fix.** `EarlierRun.taskOf` is the one key of a task, and a remembered run keeps it. `ProgramNames` looks at all names, and prefers an exact match. Among runs that an earlier release remembered, it takes one that has written, which is then kept or refused.

**Tests.** `SparkSubmissionsTest.aRetryIsNotTakenForAnotherTaskOfItsRunThatHasLostItsName` and `RetryHistoriesTest.norDoNamedTasksThatShareARunId`.

**Cost.** About 40 bytes for each remembered run.
