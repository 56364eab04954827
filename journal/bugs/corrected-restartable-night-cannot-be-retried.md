# A corrected night of restartable programs could not be retried

**Found by** the testing of this release's fixes.

**How it showed.** `make` overwrote a table, and `add` appended to it and failed. A retry with a corrected `make` was refused, even with `--forget-writes`. No release had this bug.

**Cause.** The failed try's rows counted as somebody else's, and `--forget-writes` did not apply to complete programs while another had stopped half way.

**Fix.** With that option, the rows of the dependents' failed tries no longer count. A first fix let it excuse all later writes, which [lost rows](forget-writes-for-one-program-repeats-another.md).

**Test.** `RunIdTest.aCorrectedRestartableProgramRunsOnRequestOverADependentThatStoppedHalfway`. It was seen to fail without the fix.

**Cost.** Such a retry needs the option, which it did not in 0.4.0.
