# Projecting the night from thin samples of the full-size data

## The problem

[The projection](../docs/larkspur.md) multiplied a night of 10M rows by 138,400, and gave 152 TB of shuffles and 5.0 hours. A small night hides four things:

- Ids are wider at full size. A stored scan takes 25.0 bytes, and not 19.7.
- Plans change. `customers` is too large to broadcast, so job 25 shuffles all its rows a second time.
- Partial aggregates stop shrinking. A chunk of telemetry covers 13 seconds, and has no truck twice.
- A key with a tenth of the rows costs seconds at 10M rows, and days at 1.39 trillion.

## Options

| Option | Outcome |
|---|---|
| Run a larger small night | Not tried. A billion rows are still 1,400 times too few |
| Write each shuffle by hand in DuckDB, and encode samples of it | This found the problem, with 15 shuffles. It does not follow changes to the planner or the operators |
| Generate all the rows of one real reduce partition | Not built. The generator would have to be inverted for every key |
| Plan with the full-size statistics, and run each stage's own code on samples | Chosen: `benchmarks/bin/larkspur --measure`, whose code is `FullSizeNight` in the `spark` module's tests |

## The method

Every value in `night/generate.sql` is a function of its row's number, so any part of the full-size tables can be generated alone. Two products that would overflow are widened first.
The real `JobPlan` and `SharedScans` plan the 40 jobs for tables of the full rows and bytes. A hub has too many rows for `row_number()`, so job 36 gets a running `count(*)` in its place.

| Sample | What it gives |
|---|---|
| One whole chunk from the middle of each table, such as 10M scans | The table's stored bytes. The rows, bytes and processor time of each stage that scans it, in the pod's real 10,880 partitions and shares |
| The first rows of 16 chunks | Each such stage's codebook, trained as a driver trains it |
| One row in 692,000 of the whole table | The table's rows, a sort's bounds, and the fullest partition of each such stage |
| A complete night of 4M rows, with its ids stretched to the full width | Later stages need rows that join. It gives their bytes for each row, processor time, hot keys and output files |
| The same with 1M rows | How a later stage's rows grow. A power above 0.75 counts as linear. A key whose share falls as the night grows is not hot |

A later stage runs as one task, with as much memory for each row as at Larkspur, so its spills are measured too. At full size every task of a partial aggregate may meet each group, so its rows are the lesser of its input and its groups times its tasks.
A stage's longest task takes the part of its processor time that its fullest partitions have of its input.

## Results for release 0.3.0

The last column is the earlier estimate from the 15 hand-written shuffles and the small night's processor times.

| | Scaled up | Measured | By hand |
|---|--:|--:|--:|
| All shuffles, TB | 152 | 261 | 260 |
| The log by shipment | | 35.6 | 35.7 |
| Jobs 23 and 24 | | 35.6, 33.2 | 35.8, 31.8 |
| Job 25's second shuffle | none | 33.1 | 35.2 |
| Job 09's first shuffle | | 16.2 | 17.9 |
| Telemetry by truck | | 13.3 | 13.4 |
| Outputs, TB | 109 | 119 | |
| Hours of the link, the cores and the disks | 3.5, 2.6, 3.5 | 5.9, 3.4, 5.7 | 5.9, 3.0, 5.5 |
| The night without hot keys | 5.0 | 8.5 | 7.6 |
| Hours of job 25's longest task | | 218 | 144 |
| The same for job 10 | | 39 | 26 |
| Minutes of job 28's | | 41 | 47 |

**Why 8.5 hours and not 7.6.** The estimate by hand overlapped the resources as if very many jobs ran at once. The disks hold the shuffles of only four of the heaviest jobs, and the planner overlaps less with four. With full overlap the measured hours would give 7.9.

**Why the longest tasks are longer.** They were timed with their spills, which the small night did not have.

**Bytes repeat, and times do not.** Two runs gave the same bytes for every stage that the correction below did not touch. Both ran on a host with more busy threads than cores. Their processor times differed by 6% in all, and job 25's longest task took 179 hours in one and 218 in the other. The committed sizes are the second run's.

## Wrong guesses

- The first run gave job 27 a shuffle of 9.5 TB, and not 0.7. Its partial aggregate groups by the key that its input is already partitioned by, so only one task meets each group. `RowCounts` now checks for that.
- We expected a codebook that wins on its sample to win on the chunk. Job 09's makes the chunk 2% larger.

## What it leaves out

- At full width these rows are about 73 TB of zstd Parquet, and not 60. We kept the rows, so that later projections compare with this one.
- Later stages see few distinct customers and trucks, and ids that are further apart than a real task's. The first makes their bytes too few, and the second too many. Their small hash tables make them too fast.
- Mappers' spills are not counted, nor the extra merge passes of a hot key's sort, nor any task's waiting for its disk.

## Following the engine

| What the engine does | How the tool counts it |
|---|---|
| Splits hot keys | `AdaptivePlanner.foresee` decides from the spread sample, or from the small night. The copies of a hot key's other side are not counted |
| Samples rows to plan a job | Each such stage is listed. A table's sample is taken to read one chunk in three, which only a window's does. Measuring a join's small side reads little, and is left out |
| Tries an aggregate on a few chunks | A table is planned as eight chunks, and the sample chunk stands in for any of them |
| Deals a hot key's equal values by their input | The spread sample is routed again as 2,048 inputs |
| Reads a shuffle several times, by columns | Each job lists its `read_shares` of each stage |
| Replies | The small night's replies are encoded as 10,880 tasks would write them, with the row numbers that each gets of a real request |
| Stripes | Their width comes from the spread sample |
| Keeps runs | `Keepable` says which stages. The price of sorting a run is taken to be that of dividing |

`FullSizeNightTest` runs all this for the 40 jobs on smaller samples. It fails if any task takes both over ten minutes and over three times its stage's mean.

**Wrong figures on the way.** The tool's one task drew only its own part of a key sample, which was 33 rows, and routed all of job 36's equal delays to one range. That gave jobs 33 and 36 tasks of 3.5 and 6 hours.
It also gave job 34 a second shuffle of 14 TB, because it did not know that a split window leaves each cold key in one task.

## What each step gave

| Engine | TB shuffled | Cold night, hours | With a node lost | Next night, with a node lost |
|---|--:|--:|--:|--:|
| Release 0.3.0 at r=1, leaving out its hot keys | 261 | 8.5 | | |
| Split keys, column reads, sorted runs, faster operators, and `auto` with the disks' price. It has job 34's false 14 TB | 252 | 6.3 | 7.0 | 3.9 |
| Stripes for job 24, a reply for job 23, [aggregates on shared shuffles](aggregate-rides.md), and [a spared partner](planner-next-night.md) | 188 | 4.8 | 4.9 | 2.3 |
| Job 04 gives up a reply of its own to read the shared shuffle | 169 | 4.3 | 4.4 | 2.2 |

The next rows count the samples and the last night's outputs, which the rows above leave out. Their sizes come from whole runs of the tool, on a busy host.

| Engine, with a node lost | TB on the link | TB on the disks | Cold, hours | Next, hours |
|---|--:|--:|--:|--:|
| The same, with samples (118 TB) and old outputs. Only seven jobs then fit at once | 128 | 2,450 | 4.7 | 2.5 |
| The changes below | 112 | 2,070 | 3.8 | 2.0 |
| The same, corrected by the scale model | 112 | 2,070 | 4.2 | 2.2 |

| Change | What it saves by itself |
|---|---|
| [Neighbouring keys](neighbour-keys.md) | 16 TB of shuffles, on the cold night |
| [Job 29's aggregate by its join's key](fewer-exchanges.md) | 8 TB of shuffles, and 4 on the next night |
| [A share for each partner](balanced-partners.md) | 106 TB of reads, each night |
| [Samples of whole partitions](skew.md) | 74 TB of reads, each night |
| [Partners by their bytes](balanced-partners.md) | The busiest disks have 5% over their share of the cold night, and not 11% |

### On a real pool

One run of each engine, on six nodes in mirrored pairs, with 3M scans in 96 partitions, `--coding 2` and `spark.carpool.hotKeys.minRows=10000`. Both wrote the same bytes for all five jobs.

| Shuffled MB | Job 09 | Job 10 | Job 16 | Job 23 | Job 29 |
|---|--:|--:|--:|--:|--:|
| Before | 4.3 | 3.6 | 0.2 | 10.9 | 10.3 |
| After | 1.9 | 2.9 | 0.2 | 10.9 | 4.9 |

At this size job 16 shuffles by its groups and job 23 sends no request, so neither changes. A later stage at r=1 had its shares divided 6 times, and not 12.
The partners' kept runs were no more even than before, since job 23's one stage had most of the bytes.

## The correction from the scale model

[Sixteen machines](scale-model.md) with Larkspur's disk and link for each core ran the cold night in 350 s, where 307 had been predicted, and the next in 177 s, against 136. The bytes were within about 10%.
The cause was overlap. On the next night the disks were full for two minutes with the link half idle, and then the outputs' copies filled the link.
The exponents that fit the two nights' busy times are 2.3 and 1.9, where the planner had 2.65. It now takes their mean wherever a pool file gives the disks' speed. With that, the engine before these changes would have taken 5.1 and 2.7 hours.

Those machines had no multicast, so their link bound the cold night, and their outputs were copied. Larkspur may overlap better or worse.
Their cores were also 48% busier than predicted. That includes compiling, which a five-minute night cannot spread, so the planner leaves it out, and the page has it as a separate row.

## What is left

Both nights miss their goals by ten minutes. These savings are estimates by hand.

- Eighteen jobs read the log by shipment one after another, which is over 300 TB. If their tasks for one partition ran together, the page cache could serve most of that.
- Split windows are not kept, which costs the next night about 110 TB on the disks and 5 on the link. Their cuts would have to outlast an append.
- Later stages have no codebook, and their small blocks add 10 TB to the link each night.
