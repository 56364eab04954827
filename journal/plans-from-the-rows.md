# Plans that follow the rows

## The problem

Spark estimates a filtered table at its whole size, and a join at the product of its sides. Its adaptive execution corrects that, but [is off](skew.md). So a fact table was shuffled to meet a few rows of a dimension,
and `WHERE day = (SELECT max(day) ...)` read every folder.

## Small and empty sides

| Option | |
|---|---|
| Estimate the side from a thin sample | One huge row that the sample misses would fail the job in its broadcast. It also runs the side's code twice. |
| Go by the shuffle's bytes, which the driver has | They depend on the pod's shares and codebook, so the reference could not make the same choice. |
| **Shuffle that side first, as planned, and add up its rows' sizes where they landed** | It is exact, and computes nothing twice. Each task stops at the threshold, so a large side costs 2 MB of decoding for each partition. |

The price is that the two sides are shuffled one after the other. So only a side that a filter, an aggregate or a join may have made small is measured, and only if the other may have 500,000 rows.
Hot keys are looked for first, because a hot side must not be shuffled by its plain key even once.

A reader that can tell the order of its rows cannot use [sorted runs](kept-runs.md), and would have the shuffle made again. So the size is capped to be independent of order, and the broadcast keeps the join's sort.

## Pruning

A subquery's value and a broadcast's rows are fetched by the driver anyway. `PruneByRows` fetches them earlier, tests each folder against them, and drops chunks. It does so only if a quarter of the rows go,
since a pruned scan no longer shares its shuffle. A join whose sides both stay shuffled prunes nothing.

## Not built: fewer partitions

Spark merges small partitions to save tasks and files. Here a shuffle has about one partition for each core, and a tiny one is [fetched by one node](fixed-costs.md) already.
Merging would change the number of files of nearly every small job, and needs a measuring stage after every shuffle.

We guessed that it would gain nothing, which was wrong. Two tiny aggregates in turn over TPC-H's `orders` ran on 8 cores of a busy host, in alternating runs:

| Partitions | Seconds | CPU seconds |
|---|--:|--:|
| 1 | 0.4, 0.4, 0.4 | 1.3, 1.3, 1.3 |
| 8, the pool's choice | 0.6, 0.8, 0.6 | 1.6, 2.2, 1.9 |
| 64 | 0.9, 0.9, 1.0 | 2.9, 3.0, 2.9 |

So it could save at most 0.2 to 0.4 s of such a job, since one partition also spares the second shuffle altogether. A measuring stage took 0.08 to 0.13 s, and this job would need two. With the pool's own number of partitions
that leaves little. A job that asks for far more partitions than there are cores would gain, and a wide pod was not tried.

## A check on other queries

Spark's 103 TPC-DS queries ran once through these rules and the reference, on scale 0.03 with the limits lowered to match. 49 got a broadcast, 21 a pruned scan, 15 a split join and 9 an empty side.
100 gave stock Spark's rows exactly, one differed in the last digit of a standard deviation, and two failed on stock Spark.

They were not timed. A query with many shuffled joins waits for one or two small stages before each, and the worst asked for 111, counting repeats. Asking for all the tables' samples at the start is the next thing to try.

## Joins that multiply rows

TPC-DS q72 took 2.3 times as long as on stock Spark. The first guess was Spark's merge join, which tests about 650 pairs for each row of `catalog_sales`. That was the least of three causes.
These are CPU seconds of all tasks at scale 1, on two nodes in one process, for two runs each. The output's bytes were the same in all.

| | CPU seconds |
|---|--:|
| As it was, with a reply to that join | 65, 64 |
| Without replies | 57, 56 |
| And with [the merge join over pages](paged-rows.md) | 53, 50 |
| And with the next join's filtered side broadcast | 10, 8 |

- **Replies** assume about one match for each row. `MultiplyingJoins` counts the equal pairs in the other table's sample, which the search for hot keys takes anyway, and plans without replies from 32 rows a key.
  The limit is high so that ten scans of a shipment still get a reply. A filtered side is not judged, since its table says little of it.
- **The threshold of 2 MB** for a broadcast is meant for a table's shuffle, which is coded and shared. A join's result is neither, and here it was shuffled and sorted again before the joins that drop nearly all of it.
  Beside such rows a side may now have stock Spark's 10 MB, if a copy for each partition is still less than their estimated size. A job that sets another threshold keeps it.

Neither rule helps TPC-DS q18 or q11, which took 2.1 and 1.7 times as long as on stock Spark. Their tasks need only 3 to 5 CPU seconds. In q11's log, one branch is shuffled and measured before the other three start.
[A patch](early-starts.patch) starts the stages of the branches that are decided while another waits. In alternating runs q11 took 6.0, 4.8 and 4.6 s without it, and 4.8, 4.2 and 4.6 with it. q18 took 5.0, 4.5 and 3.7 s, and 3.8, 4.1 and 3.4.
The pool was still warming up, which favoured the patch, and its cores were never idle. It would also send rows that an empty side makes needless. It was not kept, and deserves a run on an idle host.
[Both queries were timed beside stock Spark again](other-shapes.md).

## Old recorded plans

These rules give some jobs other bytes. Raising the engine's format would have made every earlier plan unusable, so a plan has a `revision` instead, and the reference applies only that revision's rules. [That has since ended](plan-rules.md#earlier-revisions).

## The choices that a user sees

| When | Carpool |
|---|---|
| Filters or aggregates leave one side of a large join under `spark.sql.autoBroadcastJoinThreshold` | Broadcasts it, and does not shuffle the other side. A join hint prevents this |
| That side is empty | Does not read the other side of an inner or semi join |
| A partition folder's column is compared with a subquery, or joined to a broadcast side | Reads only the folders that can match |

It does not merge small partitions into fewer files. From the tables' sizes alone, it joins `orders` to `customers` first where `log JOIN orders JOIN customers` would shuffle a far larger, unfiltered `log` twice.

Two more choices follow a sample of a table's chunks. They change no file, so they are not recorded. An aggregate with several `DISTINCT`s shuffles once instead of twice if its groups spread evenly.
And from 50 million rows, a partial aggregate is left out if it would only add bytes. A very large `spark.carpool.hotKeys.minRows` turns both off.

A job that coalesces a shuffle or takes its cartesian product shares no shuffle with other jobs.
