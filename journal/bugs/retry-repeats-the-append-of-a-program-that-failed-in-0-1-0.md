# A retry doubled the append of a program that had failed in 0.1.0

**Found by** the testing of the operator's tools.

**How it showed.** Under 0.1.0 a program appended 10 rows and failed. After the upgrade its retry exited with 0, and left 20.

**Cause.** 0.1.0 recorded no writes. Only a program that was still running was taken to have made some.

**Fix.** A program that had started, and then failed or was cancelled, is taken so too.

**Test.** `EarlierReleasesJobsTest.aProgramThatFailedInTheFirstReleaseMayHaveWritten`. It was seen to fail without the fix.

**Cost.** Its retry needs `--restartable` or `--forget-writes`, even if it had written nothing.
