# A job's tasks used the object store of an earlier job

**Found by** the testing of clients and connectors.

**How it showed.** Two S3 servers each had a bucket `lake`. A job that named the second read the first one's rows, because an earlier job had named that.

**Cause.** Hadoop keeps one file system for each scheme, authority and user, and all jobs' tasks run as one user in shared executors.

**Fix.** `OwnFileSystems` adds the program to the key of Hadoop's cache, and closes the program's file systems with its workspace.

**What failed.** With the key alone, the second program's S3 client failed with a `ClassCastException`. Each program loads that client's classes for itself, and Hadoop keeps its counters once for the JVM. A program's counters now stay out of that registry.

**Test.** `ObjectStoreTest.aJobsTasksUseItsOwnCredentials`.

**Cost.** Each program opens its own file systems in each executor, as it would in Spark.
