# A task's `deleteOnExit` deleted what a later job had saved there

**Found by** the testing of what one job leaves for another.

**How it showed.** A jar's task gave its scratch folder to Hadoop's `deleteOnExit`. The next job saved Parquet files at that path. During a third job the folder was deleted, with those files.

**Cause.** An executor closes a program's file systems when it collects the program's workspace, which may be hours later. Closing a file system deletes the paths that were marked.

**Fix.** `OwnFileSystems` cancels the marks before it closes a file system, also those of one that it wraps, and those that S3A keeps by itself.

**Test.** `OwnFileSystemsTest`. It was seen to fail without the fix. It does not cover S3A.

**Cost.** The marked files [now stay](files-that-a-task-marks-for-deletion-remain.md).
