# One job's `FileSystem.closeAll` closed the file systems of other jobs

**Found by** the testing of what one job leaves for another.

**How it showed.** A jar's tasks added a shutdown hook that called `FileSystem.closeAll()`. When that job ended, another job, which kept its S3A file system in a static field, failed with "FileSystem is closed!".

**Cause.** Each program has its own entries in Hadoop's cache of file systems, but `closeAll` and `closeAllForUGI` went through all entries.

**Fix.** When a program's code calls them, they see only the file systems that this program has opened. Those from `newInstance` now count among them.

**Test.** `ObjectStoreTest.aJobsTasksCloseOnlyItsOwnFileSystems`. It was seen to fail without the fix.

**Cost.** Four more patched methods.
