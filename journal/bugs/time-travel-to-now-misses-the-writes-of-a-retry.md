# In a retry, `TIMESTAMP AS OF now()` missed the script's own writes

**Found by** the testing of [the fix of a script's clock](retried-script-sees-a-later-time-of-day.md), which caused it. No release had it.

**How it showed.** A resumed script inserted a second row into an Iceberg table, and counted one row as of `now()`. A first try counted two.

**Cause.** Iceberg gives a snapshot the real time, and the script's clock stood where the first attempt had stopped.

**Fix.** `TimeTravel` refuses a statement of a later try that travels, by the clock, to that time or beyond. `now() - INTERVAL 1 DAY` and a written time are read as before.

**Not chosen.** Reading the latest snapshot would also show what others have written since the first attempt.

**Test.** `ScriptResumeTest.aLaterTryDoesNotReadATableAsOfItsStandingClock`. It was seen to fail without the fix.

**Cost.** The statement is refused even if the run has not written to that table.

**Limits.** Only the statement's own `AS OF` is checked, not one in a view or in dynamic SQL. A filter such as `committed_at <= now()` still misses the retry's snapshots, as it misses [any stamp from the real clock](sql-in-a-retry-misses-the-stamps-of-its-program.md).
