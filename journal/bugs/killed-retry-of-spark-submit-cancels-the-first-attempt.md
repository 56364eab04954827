# Killing a retry of `spark-submit` cancelled the job under the first command

**Found by** the testing of the driver's handling of many programs and of retries.

**How it showed.** A second command with the same run id joined a running program, and got SIGTERM. The job was cancelled after the first of its two writes.

**Cause.** A retry moves the job's record to its own night, and the pool asked only whether that night's client was alive.

**Fix.** `Journal.abandon` and `AbandonedNights` look at all the nights that share the run. The job goes on while one of them has a client, or needs none.

**Tests.** `SparkSubmissionsTest.aSharedJobIsCancelledWhenTheLastOfItsClientsLeaves` and `aRetryThatLeavesDoesNotCancelAJobThatNeedsNoClient`.

**Cost.** If both commands are killed at once, the pool cancels the job 30 s later.
