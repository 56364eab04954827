# A replay listed a folder's new file, read only the old rows, and archived that file

**Found by** the testing of the operator's tools. No release had it.

**How it showed.** A restartable program read its inbox as one folder, saved the rows, and archived the frame's `inputFiles()`. Its replay archived a new file too, and the table had 2,000 of 3,000 rows.

**Cause.** The replay was given the complete run's copy of the folder, so its write had that run's rows, and passed for done.

**Fix.** On a pod, a replay reads the files that it finds. Other rows then fail its write. It gets the complete run's copy only if it finds no file.

**Test.** `LostOutputTest.norIsItToldThatItHasSavedAFileWhichArrivedSince`. It was seen to fail without the fix.

**Cost.** The output of a program that has rewritten its own input files is no longer made again.
