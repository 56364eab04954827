# One clock for a retry

**The problem.** A retry should give what its first attempt would have given. Plain SQL had that attempt's time, programs had the real time, and a script had either, depending on what it needed. Each pairing had a bug:

| The job after a program that ran in a retry | What went wrong |
|---|---|
| Plain SQL, with the first attempt's time | [`at <= now()` missed the program's rows](bugs/sql-in-a-retry-misses-the-stamps-of-its-program.md). |
| A script, with the real time | ["The last hour" ended in the retry](bugs/script-after-a-retried-program-has-a-later-time.md). |

No time for the second job serves both forms, so the program's clock has to go back.

**The rule** (`RetryClock`). In a retry every job has the time that the first attempt gave it, or would have. That time moves on only so far that it is after the job's own earlier stamps, and after those of the jobs that it needs.
A script or a program gets a span of 10 ms, in which each statement or reading takes a microsecond, and records the span's end. A job that needs it is planned no earlier than that end.

This replaced the script's `followsARetriedProgram`, the two exceptions for programs in `NightSubmitter.restoreClocks`, and the planner's own `clockOf`.

## What was tried

- **The prototype started a program's clock at its first attempt's beginning.** Both scripts of the bugs passed. But a restartable program that had written then stamped its second rows before its first.
- **Starting it where that attempt had ended** put its stamps a few milliseconds *after* the time of the SQL job that needs it, which is that same end. A formula with the numbers of nights and jobs could order them,
  but it would move an SQL job's time in every retry, and so change its output and refuse the programs after it. A recorded span moves it only when a job that it needs has run again.
- **Setting Python's and Java's own clocks** was not tried. Tokens, TLS and signed requests need the real time.

## A program that reads another clock

`datetime.now()` stays real. With Spark's clock set back, such a program would mix two times: it might read up to one and save the other as its watermark, and lose the rows between.
So it keeps the real clock throughout, as on any Spark. The same holds if it reads Spark's clock and also sleeps or travels in time, since it may wait for the clock to move, and snapshots have real times.

`ProgramClock` looks for such calls in the shipped Python modules, and in the constants of a jar's own classes. A false alarm only gives the program the clock that it always had.
A job that needs such a program has the first problem again, so `ClockGap` refuses it if it reads the clock, and `--clock real` lets it start at the real time.

Refusing every such job would stop many retries that are right, since logging with `datetime.now()` is common. Two exceptions keep most of them:

- `current_date()` is allowed while both clocks have the same date.
- A script's statement may stamp its rows. Plain SQL and programs are judged by their text, in which a stamp cannot be told from a computation, so there it is refused too.

## Cost

A first attempt pays one read of the journal for each program. In a retry, a program or a script makes one more transaction, and a program's shipped code is searched once. The time was not measured.

## Limits

- A clock that is read in an installed library, a database or a subprocess is not noticed. Give such a night `--clock real`.
- After 10,000 readings a program's clock stands still, and after 19 retries two of them share a span.
- A program that wrote past midnight in its first attempt starts again with the later date. Only a script is refused for that.

**Tests.** `RetryClockTest` has the rule, and `ProgramClockTest` the search. `RetriesTest` and `InterruptedWriteTest` have the two bugs on a pool.
