# After a few jobs on S3, later ones could not open the bucket

**Found by** the testing of this release's fixes.

**How it showed.** The fifth run of one query failed with "Metrics source S3AMetrics2-lake already exists!". No release had this bug.

**Cause.** Once [each program had its own file systems](tasks-use-an-earlier-jobs-object-store.md), each numbered their metrics from 1, in a registry that the whole executor shares. A failed task raised the number, so retries hid the clash from a test with two programs.

**Fix.** Executors let Hadoop accept a repeated name.
Twelve such jobs also grew an executor's metaspace by 13 MB each. `OwnFileSystems.close` now takes the program's classes out of two static maps of Hadoop's. After six jobs, and collections in the driver and the executor, one class loader was left.

**Test.** `ObjectStoreTest.aJobsTasksUseItsOwnCredentials` looks for that message in the nodes' logs.

**Cost.** An executor holds a program's S3 classes until the driver and the executor have both collected its workspace.
