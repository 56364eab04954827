# In a retry, plain SQL misses the stamps of the program that it needs

**Found by** reading the code, for [the same bug of scripts](retried-script-misses-the-rows-of-the-program-it-needs.md).

**How it shows.** A program stamps its rows with `now()` in a retry. An SQL job without a metastore needs it, counts the rows with `at <= now()`, and finds none. On a later date, `date(at) = current_date()` misses them too.

**Cause.** [The query has the first attempt's time](retry-gives-a-new-time-to-jobs-that-had-not-run.md), and the program has the real one.

**What was tried before.** `JobPlanner.clockOf` gave the query the real time. It then found the rows, but its clock was that of the retry. So `ts >= now() - INTERVAL 1 DAY` would skip the hours between the attempts, and that form is the commoner one. The change was dropped, and the script checks both halves.

**What was only reasoned about.**

- No one time serves both forms, so the program's clock would have to go back. Spark's can, but `datetime.now()`, a database's clock and a file's time cannot.
- Refusing every query that computes with the clock after such a program would stop the many retries that are right today.
- A narrower refusal is left to try: where a column that the program wrote is compared with the clock, and a stamp of the retry would fall on the other side with the real time.

**Fix.** The program gets the first attempt's time too: see [one clock for a retry](../retry-clock.md), which also has the cost and the limits.

**Test.** `RetriesTest.aProgramAndTheJobThatNeedsItHaveOneClockInARetry` and `aJobFollowsAProgramThatReadsPythonsClockOnlyOnRequest`. Both were seen to fail without the fix.
