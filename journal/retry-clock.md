# One clock for a retry

**The problem.** A retry should give what its first attempt would have given. But a night has many clocks: Spark's, Python's, a stream's, a database's and those of files. Only the first can be set back, and any two that differ lose rows.

## What was tried

| Release | The rule | What went wrong |
|---|---|---|
| 0.5.0 | Plain SQL has the first attempt's time, and programs the real one | [`at <= now()` missed a program's rows](bugs/sql-in-a-retry-misses-the-stamps-of-its-program.md), and [a script's "last hour" ended in the retry](bugs/script-after-a-retried-program-has-a-later-time.md) |
| 0.6.0 | Every job has the first attempt's time, unless a search of a program's code finds another clock | The search missed [a database](bugs/retry-skips-rows-of-a-program-that-asks-its-database-for-the-time.md), [SQL in a file](bugs/retried-program-misses-stamps-if-its-sql-is-in-a-file.md) and [streams](bugs/retried-stream-stamps-rows-after-its-nights-clock.md). Choosing for each job alone [mixed two clocks](bugs/retried-program-with-the-real-clock-misses-backdated-stamps.md), also [across midnight](bugs/retried-program-that-runs-past-midnight-is-missed-by-its-report.md) |
| Not built | Set Python's and Java's clocks back too | Tokens, TLS and signed requests need the real time, and a database would still have it |
| **0.7.0** | One clock for all the jobs that `needs` connect. It is the real one if a PySpark script or a jar among them has yet to run | "The last hour" ends in the retry, as on Spark |

## The rule

`ConnectedClocks` chooses when the retry is submitted, and `RetryClock` gives each job its time.

- **The real time holds in later attempts,** since the run now has real stamps.
- **An SQL job keeps its time if it has completed, or if a program has read it.** With a new time in each attempt its output would change, and the complete programs after it would be refused. It moves on when a program that it needs runs again.
- **On a later date, a query that computes with the clock is refused** until the user gives `--clock`. A column that is only `now()` is a stamp, and passes. `ClockUses` judges the query's plan, in which files, views and arguments all look alike.
  For a program that happens in the patch that Spark's optimiser already had, so it holds in every session and under both catalogs.
- **SQL scripts alone keep the first attempt's time.** All their readings are Spark's, and a resumed script then sees no gap between two statements. Under `spark-sql` they have the real time.

## `--clock run`

A script or a program gets a span of 10 ms, in which each statement or reading takes a microsecond, and records the span's end. A job that needs it is planned no earlier than that end. A stream's batches take their time from that span too.

Two other starts were tried. At the first attempt's beginning, a restartable program stamped its second rows before its first. At that attempt's end, its stamps came after the time of the SQL job that needs it.

The option may follow a retry that had the real time, because that retry's refusal advises it. It is refused if a query of a program whose writes stand has read the real clock.
Refusing it after any write would have been simpler, but would bar the usual case: a load that reads no clock, and then a report on `current_date() - 1`.

## Cost

In a retry, a program makes one or two more transactions, and the plan of each query is searched. An SQL job that had not completed loses the stages that hold the time. Nothing was timed.

## Limits

- With `--clock run`, a program that also reads another clock has two times. After 10,000 readings Spark's stands still, and after 19 retries two of them share a span.
- With `--clock run`, a program that wrote past midnight in its first attempt starts again with the later date. Only a script is refused for that.
- A program's query is not refused for a date that Spark works out during analysis, as in `IDENTIFIER(...)`, or that the program computes itself. It gets today's, as on Spark.

**Tests.** `RetryClockTest` has the rule, and `ScriptResumeTest` the scripts. `RetriesTest` and `InterruptedWriteTest` have both on a pool.
