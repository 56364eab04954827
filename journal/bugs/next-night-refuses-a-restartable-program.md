# After a night in which a job failed, the next date's night refused its restartable program

**How it showed.** `prepare` was restartable and had no arguments. `billing` took the date and needed it. An unrelated job failed on Monday, and Tuesday's night refused `prepare`, so `billing` did not run.

**Found by.** A tester of [the fix for `--keep`](keep-reruns-the-program-that-wipes-the-kept-rows.md), which had caused it.

**Cause.** Monday's `billing` counted as a kept program whose rows `prepare` might undo, although the submission replaced it.

**Fix.** A program does not count if the submission gives it other arguments, or is another night's and replaces it or a job that it needs.

**Test.** `ResubmissionTest.aRestartableProgramRunsAgainIfTheOneThatNeedsItGetsOtherArguments`.

**Cost.** None.
