# Wide rows, long strings, decimals and nested types

**The problem.** No job should take over 1.5 times as long as on stock Spark when the link has no limit, but only narrow rows had been timed.
`benchmarks/bin/each-job WORK --shapes 8000000` has a sort, a window, a join and an aggregate for each of four other shapes.

All figures are from four nodes on 8 cores of a host with three to eight times as many busy threads as cores. **Trust the CPU seconds more than the clock.**

## The worst five

The first pass ran each job twice, and Spark's runs came minutes after Carpool's. These are the second runs.

| Job | Carpool, s | CPU s | Stock Spark, s | CPU s | Ratio of times |
|---|--:|--:|--:|--:|--:|
| Strings of 2 KB: a join | 6.6 | 28.7 | 1.6 | 8.1 | 4.0 |
| A window | 6.2 | 27.4 | 2.0 | 5.7 | 3.2 |
| An aggregate | 3.0 | 11.4 | 1.2 | 5.7 | 2.6 |
| A sort | 4.5 | 21.8 | 2.2 | 6.5 | 2.1 |
| 120 aggregates of wide rows | 4.5 | 21.3 | 2.4 | 13.8 | 1.9 |

The other jobs on wide rows took 0.4 to 0.9 of Spark's time, those on decimals 0.5 to 0.7, and those on nested types 0.6 to 0.9.

## What was changed

- **Trials of encodings took 30% of the tasks' time on long strings.** Each of three trials compressed 2,048 values, which could be a whole file. A trial now stops at 128 KB. That can choose another encoding,
  so plans from before revision 3 keep the long trials. A test holds four kinds of long strings to within about 2% of their earlier size.
- **The least and greatest of wide decimals took 5%** of their tasks' time, in Parquet's comparator. They are now found as those of strings are, and no byte changes. This was not timed again.

The long strings then ran in turns with Spark, on a busier host. So did the two TPC-DS queries that had been the worst, with [early starts](plans-from-the-rows.md#joins-that-multiply-rows), which were not kept. The build had faster maps too.

| Job | Carpool, s | CPU s | Stock Spark, s | CPU s |
|---|--:|--:|--:|--:|
| Strings of 2 KB: a join | 9.7, 9.5 | 30.7, 30.9 | 7.1, 7.5 | 12.1, 12.9 |
| A window | 6.2, 9.5 | 22.1, 25.9 | 8.9, 10.4 | 7.5, 7.9 |
| An aggregate | 4.4, 4.4 | 12.2, 11.8 | 5.9, 5.3 | 10.2, 7.7 |
| A sort | 5.6, 4.7 | 20.9, 20.9 | 5.0, 3.3 | 9.5, 7.8 |
| q11 | 2.6, 2.9 | 8.5, 9.1 | 7.8, 4.2 | 11.1, 6.2 |
| q18 | 3.4, 2.5 | 7.3, 6.3 | 4.9, 3.7 | 5.4, 5.2 |

All are within 1.5 by the clock, but a starved host favours the engine with more threads. **Long strings still need up to three times Spark's CPU, so expect them to miss on an idle host.**

## What is left

- Spark uses LZ4 and Snappy. Carpool compresses these strings with zstd for the shuffle, for sorted runs and for the output, and so halves them. A lower level would cost bytes on a slow link, and a job's files may not depend on the link.
- Wide decimals and nested values reach Parquet through Spark's row writer, which takes 15% and 24% of their tasks' time.
- **PySpark was run only once,** with no class archive and no process started in advance. q11, the window on long strings and the running sum with a hot key took 27, 32 and 34 s, each saving to a path. As SQL jobs they took 3 to 10 s.
  A new stock Spark process took 36 s for that window. A program starts cold, fetches its samples one after another, and delivers its files through one node. `each-job --pyspark` is for timing this.
- TPC-H at scale 1, as one night on a cold pool with no warm-up, took 165 CPU seconds against 196 at 24d70f09, in one run each. Only the old build had its class archive. **That is 0.84, and the aim is 0.7.** The other shapes were not compared with that build.
