# Sharing a shuffle between jobs

## The problem

In the first version's night, 15 jobs shuffled `scan_events` by `shipment_id`, each with its own few columns, and each mapped it four
times. Their stages were most of the coded bytes and most of the duplicated CPU.

## What is shared

One stage sends the union of the riders' columns, for the rows that any of them wants. Each job then filters and projects on the reducer.
A partition's rows keep their order, so outputs are byte-identical: `SqlTest` compares a night with and without sharing.

| A job that... | rides | because |
|---|---|---|
| only filters and projects before its exchange | always | it can only gain |
| also aggregates, keeps a window's first rows, or has a filter that could throw | if another rider takes nearly all rows, and it adds at most one column | alone it might send almost nothing |
| aggregates by more keys, and then again | on the same terms | any subset of its keys brings its groups together |

- **A job that coalesces a shuffle, or takes its cartesian product,** shares no stage, because [its partitions are sent to the few nodes that read them](bugs/coalesce-sends-the-shuffle-again.md).
- **A wide column for a few rows** would be sent for all rows. So a column is blanked in the rows that none of its readers wants.
- **One job's failure stays its own.** Only tests that cannot throw go into the shared filter.
- **A resumed night must find the same stages.** So finished jobs are planned too, though they don't run.

## A shared shuffle by fewer keys may be uneven

Job 10 groups by event and facility, and so could ride on the shuffle by facility. At Larkspur's size one hub then gave it a task of 39 hours.
Now a job that would ride by fewer keys first looks at a sample of those columns, and takes a shuffle of its own if a key has over three mean partitions and over five million rows (`UnevenSharing`).
Below that the long task takes seconds, which is less than another shuffle of the table. The shared stage still carries the one column that it had added for that job.

A sort can share a shuffle too: see [key stripes](key-stripes.md).

## What it gave

| 10M rows, 2,10,3, r=4 | Uncoded | Shuffled |
|---|---|---|
| First version, nothing shared | 2,184 MB | 634 MB |
| Shared | 1,114 MB | 344 MB |

It lowers the ratio of uncoded to shuffled from 3.45 to 3.24, since the later stages, which can't be coded, are now a larger part.
[earlier-benchmarks.md](earlier-benchmarks.md) has times with `--no-share`.

## Wrong guesses and what was left

- Job 04 looked plain, but Spark puts a partial top-1 before its exchange. It went alone, with 532 MB at 30M rows, until that shape was
  allowed to ride. Turning Spark's rule off would have been simpler, but ruins a top-k over few groups.
- A shared stage's bytes are divided evenly among its riders in the report. By columns would be fairer.
- Riders still sort separately, though six sort by the same keys. A shared sort would have to be stored or held in memory. Not built.
- Jobs submitted in different runs share only stages that are equal.
