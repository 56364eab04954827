# After one job had used an S3 bucket in its tasks, another could not write to it

**Found by** the testing of clients and connectors.

**How it showed.** Two scripts with different shipped files each wrote to `s3a://lake`. The second failed with "Filesystem not supported by this committer".

**Cause.** The second job got the first one's file system, whose class came from the first one's class loader.

**Fix and cost.** Those of [tasks-use-an-earlier-jobs-object-store](tasks-use-an-earlier-jobs-object-store.md).

**Test.** `ObjectStoreTest.aJobsTasksUseItsOwnCredentials` shows that a later job's tasks open a file system of their own.
