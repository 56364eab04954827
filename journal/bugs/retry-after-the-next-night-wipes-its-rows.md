# The retry of a failed night wiped the rows of the next night, which had succeeded

**How it showed.** `reset` has no arguments and overwrites a table. `billing` needs it, takes the date and appends. Monday's night failed in a third job, and Tuesday's succeeded. Monday's command then ran `reset` and refused `billing`, which left the table empty.

**Found by.** A tester of [the fix for restartable programs](restartable-program-wipes-rows-of-one-that-does-not-start.md).

**Cause.** After Tuesday's success nothing marked `reset` as part of a night that may be retried, so it counted as a new run. `billing` still remembered Monday's run.

**Fix.** Nothing is submitted if a program would start although one that needs it is refused, and the rows of a complete run of that one may stand. The error offers `--forget-writes`. A first guard missed a program that had been edited, and one under a program that an earlier retry had refused.

**Test.** `ResubmissionTest.theRetryOfAnEarlierNightDoesNotWipeTheRowsOfALaterOneThatSucceeded`, `noRetryOfAProgramThatWroteAndFailed…` and `anEditedProgramDoesNotStart…`, and a rule in `RetryHistoriesTest`.

**Cost.** The other jobs of such a submission do not run either. That includes a retry which edits a program that a complete one needs, and which used to run the edited program alone.
