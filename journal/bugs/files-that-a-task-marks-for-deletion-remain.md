# The files that a jar's task gave to `deleteOnExit` were not deleted

**Found by** the testing of what one job leaves for another.

**How it showed.** A task marks a scratch folder or a lock file with `deleteOnExit`. It is still there when the job is complete, and stays.

**Cause.** Executors do not exit with a job. Hadoop's marks were once acted on at some later time, which [deleted a later job's files](delete-on-exit-deletes-a-later-jobs-files.md), so they are now dropped.

**Fix.** A job with JVM code has [executors of its own](../program-executors.md), which exit before the job is complete.

**Test.** `OneExecutorTest.eachJobHasItsOwnStaticFieldsFolderAndNativeLibrariesAndItsMarkedFilesAreDeleted`.
