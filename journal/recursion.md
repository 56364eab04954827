# WITH RECURSIVE

Spark runs a recursion inside one operator, with jobs and shuffles of its own. Those would be uncoded, unchecked and in no fixed order, so it was refused.

| Option | |
|---|---|
| Unroll it to the level limit when planning | A hundred levels of stages, nearly all empty, and `MAX RECURSION LEVEL` may ask for any number |
| Run it in the driver | Only for what fits there |
| **Plan each level when the one before has run** | A job no longer knows its stages at the start. Nor does a program, so the driver had the means (`PodHost`) |

A level is an ordinary stage, and another counts its rows. The count ends the loop, and tells Spark whether to broadcast the level. Where a table is
shuffled to be joined, that stage has the same fingerprint at every level, so it runs once. Up to 100 rows go into the plan as values, and Spark's optimiser
then works out a calendar or a counter with no task at all. All of this follows from the rows alone, so the reference takes the same steps (P1), and a
restarted job finds its levels: killed part of the way through 41, one reused 584 maps and ran 416.

Ten queries (trees, nested recursions, subqueries, limits, nulls, seeds) gave stock Spark's rows, as SQL jobs and in a program. `SqlTest` keeps two.
Those ten missed three differences that [Spark's own tests](stock-sql.md) found: `LIMIT ALL`, the first step's seed, and the limit on rows.

What it costs: the job's fingerprint is known only at its end, so it is run again even if nothing has changed. It shares no scans, and `explain` can't predict it.

## Limits that a user sees

`WITH RECURSIVE` works in SQL jobs and programs, a level at a time, within Spark's limits of 100 levels and a million rows. `MAX RECURSION LEVEL` raises the
first, and `SET spark.sql.cteRecursionRowLimit` the second. A `LIMIT` on the result, even `LIMIT ALL`, lifts the second too. Such a job is never kept from an earlier night, and `explain` has its shuffles only once it has run.
