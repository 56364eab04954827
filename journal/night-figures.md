# The whole night, as the faster operators landed

**Problem.** Each operator was measured alone, in thread CPU time. The targets are for the whole night: 0.6 of the time and CPU of 24d70f09 when cold,
and on the next night 0.35 of the time and 0.25 of the bytes.

**Method.** 30M rows, nodes 2,10,3, a link of 294 Mbit/s, and a fresh pool for each run, on an idle host of 32 cores. Each commit ran three times, alternating with 24d70f09.
Bytes are the kernel's counts. Bytes read include sockets and the page cache, and memory was ample, so they do not answer the question about scarce memory.

Stock Spark took 474 to 496 s for a night of that size, with the same nodes and link. It was measured earlier, and did not alternate with the runs below.

## The code cache and Parquet's writer (44518c8a)

| | 24d70f09 | 44518c8a | Ratio of medians |
|---|---|---|--:|
| Night, seconds | 125.2, 107.5, 115.0 | 106.4, 102.9, 150.7 | 0.93 |
| Night, CPU seconds | 3,317, 2,924, 3,077 | 2,874, 2,808, 3,305 | 0.93 |

The ranges overlap, so this shows no gain. All 40 outputs kept their bytes.

## With columnar maps and sorts, batched aggregates, split joins, replies and kept runs (85345b92)

The first night lacks about the last day of the logs. That day is then appended, and the night runs again. In every run the next night's 40 outputs equalled DuckDB's rows.

| | 24d70f09 | 85345b92 | Ratio of medians | Target |
|---|---|---|--:|--:|
| Load, seconds | 69.8, 60.0, 61.9 | 37.0, 36.3, 37.0 | 0.60 | 0.6 |
| First night, seconds | 121.4, 101.0, 104.0 | 96.1, 95.8, 94.4 | 0.92 | 0.6 |
| First night, CPU seconds | 3,236, 2,768, 2,817 | 2,552, 2,560, 2,530 | 0.91 | 0.6 |
| First night, MB on the link | 1,802, 1,654, 1,763 | 1,406, 1,508, 1,475 | 0.84 | 0.7 |
| First night, GB read | 72.2, 72.0, 69.2 | 51.4, 50.9, 51.3 | 0.71 | |
| First night, GB written | 21.2, 21.9, 21.4 | 22.5, 22.3, 22.4 | 1.05 | |
| Append, seconds | 24.0, 22.7, 22.8 | 9.8, 9.5, 9.6 | 0.42 | |
| Next night, seconds | 111.2, 106.6, 109.5 | 54.8, 53.3, 53.3 | 0.49 | 0.35 |
| Next night, CPU seconds | 2,955, 2,910, 2,909 | 1,398, 1,377, 1,388 | 0.48 | |
| Next night, MB on the link | 1,723, 1,724, 1,698 | 768, 768, 767 | 0.45 | 0.25 |

**The operators' gains do not add up to the night's.** Alone, maps took 0.71 of their CPU, reducers' sorts about 0.5 and aggregates 0.44 to 0.63, but the cold night took 0.91.
It has not been profiled. The suspects are work that was added at the same time: the second scan for [replies](replies.md), which took 1.38 times the CPU on deep jobs, writing [runs to keep](kept-runs.md),
replica writers that listen, and compiling more kinds of code on a fresh pool. `spark.carpool.replies.minRows = never` and `CARPOOL_KEEP_RUNS=0` would separate the first two.

**The next night still sends 768 MB.** Range shuffles, such as job 24's, and requests and replies are not kept.

**Jobs 04 and 23 had other bytes in each run,** and the other 38 had those of 24d70f09. The likely cause is that a job that ends with a reply writes one file for each chunk, and an append's cuts are seeded
by the random id of the segment before it. [P1](../docs/guarantees.md#what-can-make-two-runs-differ) allows that, but these outputs were not compared with their references.

## On 40 nodes in mirrored pairs (99ddba14)

This night had 15M rows and nodes 6,26,8 in one pod, on the same host and link. Each node had an executor of its own, and together they claim 90 cores. All outputs equalled DuckDB's rows.

| | 24d70f09 | 99ddba14 | Ratio of medians | Target |
|---|---|---|--:|--:|
| Load, seconds | 51.2, 51.2, 49.7 | 25.5, 25.0, 23.8 | 0.49 | 0.6 |
| Night, seconds | 139.0, 119.4, 123.0 | 113.7, 111.6, 109.6 | 0.91 | |
| Night, CPU seconds | 3,965, 3,435, 3,547 | 3,253, 3,171, 3,169 | 0.89 | 0.7 |
| Night, MB on the link | 1,122, 1,090, 1,088 | 1,067, 1,273, 1,067 | 0.98 | |

Half the rows cost more CPU than the whole night does on 15 nodes, so costs for each process and each task outweigh those for each row here.

**The second run of 99ddba14 broke P6 with no fault injected.** It pulled 122 MB where the others pulled 6, and one stage sent 1.9 times its computed load.
That looks like a node's shares being moved on an overloaded host. Its logs were not kept. [A simulation has since shown that, and it is fixed](lagging-nodes.md).

## With key stripes, kept requests and paged reducers (2381cf6c)

This is the night of 30M rows on 15 nodes again, with a new seed. In each run of 2381cf6c the next night's 40 outputs equalled DuckDB's rows. The first night's outputs, and those of 24d70f09, were not checked.

| | 24d70f09 | 2381cf6c | Ratio of medians | Target |
|---|---|---|--:|--:|
| Load, seconds | 64.0, 60.0, 61.4 | 36.4, 36.2, 36.9 | 0.59 | 0.6 |
| First night, seconds | 118.9, 105.0, 114.3 | 77.6, 89.3, 89.8 | 0.78 | 0.6 |
| First night, CPU seconds | 3,246, 2,872, 3,098 | 1,980, 2,109, 2,123 | 0.68 | 0.6 |
| First night, MB on the link | 1,687, 1,648, 1,747 | 1,120, 1,091, 1,114 | 0.66 | 0.7 |
| First night, GB read | 72.8, 73.3, 70.5 | 43.5, 44.4, 43.9 | 0.60 | |
| First night, GB written | 21.7, 22.0, 21.6 | 18.0, 18.1, 18.0 | 0.83 | |
| Append, seconds | 23.0, 22.3, 22.9 | 8.9, 9.0, 9.9 | 0.39 | |
| Next night, seconds | 108.2, 115.3, 105.3 | 37.5, 39.3, 41.5 | 0.36 | 0.35 |
| Next night, CPU seconds | 2,919, 2,718, 2,858 | 937, 1,007, 1,025 | 0.35 | |
| Next night, MB on the link | 1,687, 1,697, 1,721 | 332, 333, 332 | 0.20 | 0.25 |

The first night of 24d70f09 was a tenth slower than in the earlier comparison, which flatters those two ratios. The new first night keeps only 24 of 32 cores busy, where the old one kept 27, so it now also waits for something other than cores.

## Alternating with stock Spark (3880b97e)

Each run was a cold night over all 30M rows, with seed 211, on another machine of the same size. All of Carpool's outputs equalled DuckDB's rows, as did those of Spark's first run. Spark's other two were not checked.

| | Stock Spark 4.1.3 | 3880b97e | Ratio of medians | With `--coding 1`, once |
|---|---|---|--:|--:|
| Night, seconds | 488.9, 482.3, 490.3 | 89.2, 114.6, 108.7 | 0.22 | 103.4 |
| Night, CPU seconds | 4,594, 4,667, 4,916 | 2,171, 2,940, 2,518 | 0.54 | 1,880 |
| Night, MB on the link | 15,218, 15,241, 15,266 | 1,168, 1,199, 1,169 | 0.077 | 2,354 |
| Of those, MB of shuffles | | 859, 876, 856 | | 2,227 |
| Of those, MB of outputs' copies | | 244, 253, 243 | | 84 |
| Load, seconds | | 37.3, 41.4, 39.9 | | 37.0 |

**Carpool was 4.5 times as fast, and not the 5.3 that separate runs had suggested.** The machine slowed after the first round: DuckDB's check of the same outputs took 85, 108 and 103 s.
That costs Carpool, which waits for the cores, far more than Spark, which waits for the link.

**Coding halved the bytes, but saved only 14% of the time,** against the uncoded night that ran just before the first coded one. That night needed the link for only 64 of its 103 s.
