# Choosing r, and the order of the night

## The problem

Each step of r costs one more map of the table and saves less than the step before. On the default grid the load falls from 0.91 to
0.42, 0.34 and 0.23. Whether that pays depends on what a stage sends for its CPU, which differs a hundredfold between stages, and on the link.

## The options

| | |
|---|---|
| From the plan | It can't see selectivity: jobs 37 and 10 both aggregate the whole log, and one sends 1 MB. |
| From earlier nights | No help on a first night, or for a changed job. Not built. |
| **From a trial** | Two chunks are mapped for their bytes and CPU time. The link is filled for half a second when the driver starts. |

The stage gets the r at which `bytes x load(r) / link + r x CPU / cores` is least. Twins are decided on the same scale.

| Stage, 30M rows, link measured at 328 of 345 Mbit/s | Trial: MB | Real: MB | Trial: CPU s | r |
|---|---|---|---|---|
| Scans by `event_id` (job 23) | 695 | 705 | 19 | 4 |
| Scans by `scanner_id` (05) | 105 | 107 | 15 | 2 |
| Three distinct counts (09) | 166 | 171 | 79 | 1 |
| Daily totals (37) | 1.2 | 1.4 | 7 | 1 |

"Real" is the report's uncoded bytes over 0.91. Bytes are predicted well. CPU is not: two maps of the whole log were put at 19 s and at 56 s,
depending on how warm the executor was and how busy the host. So each chunk is mapped three times and the fastest pass counts. That
errs towards a lower r.

At first the link was measured before every night. On an unlimited link that was 300 MB, a quarter of a small night's bytes, and in no
report. Now it is measured again only if the figure is ten minutes old and the night will read 30 s worth of the link or more.

**The sum is the wrong thing to minimise**, since a night takes as long as the busier of the two. The right price needs the whole
night's CPU, most of which is in reducers that no trial sees. The sum is safe at both extremes, and in between the optimum is flat.
[BENCHMARKS.md](../BENCHMARKS.md) has `auto` against each forced r.

## The order

Twelve jobs run at once. Tasks are started only when their rows have arrived, so no core waits for the link.

In file order, the four light jobs ended last (168 s of 171), and small stages waited a minute behind other jobs' maps. Now jobs start
heaviest and lightest in turn, by a guess at their bytes, and a stage of under 256 KB a core goes first. In a 75 s night at 10M rows,
jobs 38, 40 and 37 ended at 12, 35 and 35 s. Job 39 ended at 60 s: the guess can't see that its filter drops nearly everything.

## Skew

A stage that is not joined to another looks at its first eighth, and if a partition is over 1.8 times the mean, owners are chosen by
size, which puts a hot key on a large node. Skewed joins are not split: no join in the night has a hot key, and the largest
partition (one customer's tenth of job 34) takes seconds.

## Comet

Not tried. Tables are stored in our own columnar form, which Comet can't read, and which is scanned in a quarter of the time of Spark's
Parquet reader ([columnar-encoding.md](columnar-encoding.md)). All decoding, of chunks and of pieces, is about 5% of an executor's profile.
