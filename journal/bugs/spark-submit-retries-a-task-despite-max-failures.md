# A task ran again despite `spark.task.maxFailures=1`

**Found by:** testing of the clients and connectors.

**How it showed.** A `foreachPartition` threw after 60 payments. Spark fails the job there. Carpool ignored the setting, ran the task again, and exited with 0 after 160 payments.

**Cause.** All of `spark.task` counted as tuning a cluster.

**Fix.** The setting now applies to programs. It bounds the tries of each task that calls the program's functions or may write, whether the task threw or was lost. Values over 16 count as 16.
A sibling is fixed too: `spark.yarn.maxAppAttempts=1` prevails over `--supervise`.

**Test.** `RerunsTest.theJobsOwnLimitCountsTasksThatThrowAndThoseThatAreLost`, `SparkSubmitTest.aTaskThatThrowsRunsOnceIfItsJobAllowsOneFailure` and `TranslationTest.oneAttemptPrevailsOverSupervision`.

**Cost.** A job that sets it to 1 now fails if such a task loses its node, as on Spark.
