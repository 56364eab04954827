# On a shared disk, a stage failed once the first 20 of its files were gone

**How it showed.** In a pool of several hosts, a program archived each file of an inbox as it handled it. After about 22 files it failed with "a node cannot see" the first.

**Found by.** A tester of the fix for [unshared files](unshared-files-pass-for-missing.md).

**Cause.** Every task required one of the stage's first 20 files by name, whichever files were its own. Those are the first to be handled or to expire.

**Fix.** A task passes if it sees one of its own files, and is not checked on a device from which it reads nothing. Otherwise it needs one of the stage's 20 samples, which are now spread over all the names and include the last.

**Test.** `LocalInputsTest.filesMayBeDeletedOnceTheyAreHandledOrOld`.

**Cost.** In such a pool each task carries up to 20 more file names for a device. With `ignoreMissingFiles`, a task still fails if its own files and all the samples are deleted while the stage runs, since that looks just like a disk that is not shared.
