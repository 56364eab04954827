# A script on a lake saw a later time when it was retried

**Found by** testing of the operator's tools.

**How it showed.** A script failed, and was retried under its run id. Its remaining statements got the present from `now()`, so a window such as "the last hour" moved.

**Cause.** A script gives each statement to Spark, which read the real clock.

**Fix.** `ScriptClock` chooses each statement's time, and the script's progress records that of the next one. In a first try it is the real time. In any later try the clock stands where the first one stopped, and moves by a microsecond for each statement.
`SparkClock` patches the few methods in which Spark and Delta Lake's `MERGE` read the time, in the script's own process.

**What was tried or rejected.**

- Two earlier fixes refused a statement that computed with the clock on a later date. They missed the same date, a column's default, and a stamp that was saved and read back. They now apply only [after a program that ran in a retry](retried-script-misses-the-rows-of-the-program-it-needs.md).
- One time for the whole script would give its audit rows equal stamps, where Spark's differ. The first attempt's start would not do for a retry either: `WHERE stamp <= now()` would miss the rows of the finished statements.
- Changing the statement's text and plan, as for an SQL job, would miss stored views, and would put a constant into each view that the script stores.

**Tests.** `InterruptedWriteTest.aRetryAfterMidnightSeesTheTimeOfTheInterruptedStatement` has the ways to read the clock. It was seen to fail without the fix. `ScriptResumeTest.theClockOfEveryLaterTryStandsWhereTheFirstOneStopped` has a retry of a retry.

**Cost.** A script's process patches six more classes. A retry stamps its rows with a time in the past, so a reader that has already gone beyond that stamp must read those rows again. The stamps of a resumed script do not measure how long its statements took.

**Limits.** A program reads the real clock. So does the parser of a CSV, JSON or XML text that has a time of day without a date. A script that 0.4.0 began goes on with the time at which its first attempt began.
