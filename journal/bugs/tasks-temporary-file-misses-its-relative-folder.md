# A task's temporary file missed its relative folder

**Found by** the testing of this release's fixes. No release had it.

**How it showed.** A task made the folder `work`, and `File.createTempFile` then said that there was no such folder.

**Cause.** [The fix for relative paths](relative-path-misses-a-shipped-file.md) changed only the instance methods of `File`.

**Fix.** It now changes every method of that class that uses the file system.

**Test.** `OneExecutorTest.aRelativePathFindsTheJobsFilesAndNotThoseThatAnEarlierJobWrote`. It was seen to fail when `createTempFile` alone was left unchanged.

**Cost.** None.
