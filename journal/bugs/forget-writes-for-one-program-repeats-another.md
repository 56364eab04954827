# `--forget-writes` for a failed program ran a complete one over later rows

**Found by** the testing of [an earlier fix](corrected-restartable-night-cannot-be-retried.md), which caused it.

**How it showed.** Two programs shared a file. A restartable one overwrote `ledger` and completed, and the other wrote and failed. Someone appended to `ledger`, and the file was corrected. With the `--forget-writes` that the failed program needed, the complete one ran again, and the appended rows were gone.

**Cause.** That fix let the option bypass the check for later writes, because the rows of a failed try could not be told from other people's.

**Fix.** A record now has the ids of its tries, with which its segments' ids begin. The option excuses only those rows, and only of the programs that need the complete one. `--keep` accepts a program whose code has changed under the same id, so that such a night can be finished.

**Test.** `RunIdTest.forgettingTheWritesOfAFailedProgramSparesTheLaterRowsOfACompleteOne`. It was seen to fail without the fix.

**Cost.** The record has one more field. Each later retry with the edited code needs `--keep` again.
