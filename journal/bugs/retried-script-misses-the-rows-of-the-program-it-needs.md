# In a retry, a script missed the rows of the program that it needs

**Found by** the testing of [the fix of a script's clock](retried-script-sees-a-later-time-of-day.md), which caused it. No release had it.

**How it showed.** A program failed once, and stamped its rows with `now()` in the retry. The script that needed it read the last day's rows, and found none.

**Cause.** The script had the first attempt's time, and the program the real one.

**Fix.** Such a script reads the real clock too (`RetriedScript`). On a later date, `RunDate` refuses a statement that computes with it.

**Tests.** `ScriptRetryTest.itFollowsTheClockOfANeededProgramOnlyIfThatRanInARetry` and `ScriptResumeTest.afterAProgramThatRanOnALaterDateItStampsRowsButComputesNoOtherDay`.

**Cost.** A retried script reads the records of the jobs that it needs.

**Limits.** [Such a script's windows move](script-after-a-retried-program-has-a-later-time.md). [An SQL job without a metastore](sql-in-a-retry-misses-the-stamps-of-its-program.md) keeps the first attempt's time after such a program.
