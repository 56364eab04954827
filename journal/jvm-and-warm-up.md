# The JVMs' flags, and the warm-up

## The problem

On a fast link, the 30M-row night on the 2,10,3 pod was bound by CPU: about 3,700 seconds, 3,290 of
them in executors, and 680 of those in C2. Every executor compiles every stage's generated classes
for itself, and then gives them a fifteenth of the rows. One executor's compilation log showed where
C2's time went: 44% to generated classes, 17% to Janino, and about 12% more to serialisation,
method handles and class loading, none of which touches a row.

## How it was measured

Three mid nodes, `--coding 2`, no link limit, and processes started afresh for each run; OpenJDK 17.
**Short** is the 40 jobs on 4M rows, which gives an executor roughly its share of the full night.
**Long** is 12 of them on 30M rows, so that each stage's code runs 7.5 times as long. Figures are CPU
seconds during the night, with C2's part in brackets. The host was busy and the code was changing,
so compare only within a row, whose runs were made side by side. Each was made once: take
differences under 3% for noise.

## Executors

`a/b` is `InlineSmallCode=a FreqInlineSize=b MaxInlineLevel=9`; HotSpot's own are 2500, 325 and 15.
From the fourth row on, all runs have the directives, which keep C2 from the code that touches no row.

| Short: compared with | | Option | |
|---|---|---|---|
| defaults | 390 (107) | 1000/150 | 318 (68) |
| | | `LoopOptsCount=5`, no unswitching, peeling or split-if | 384 (99) |
| defaults (started 30 s earlier) | 449 (122) | directives | 395 (97) |
| 1000/150 | 380 (71) | `InlineSmallCode=1000` alone | 410 (89) |
| | | 500/100 | 361 (54) |
| 1000/150 | 357 (69) | tier 4 thresholds at about 40% | 348 (74) |
| | | 4 MB pages and a fast hash map of 2^12 | 346 (67) |
| 1000/150 | 320 (57) | `spark.buffer.pageSize=4m` | 319 (57) |
| 1000/150 | 325 (56) | 500/150 | 307 (43) |
| | | huge pages, `-Xms1500m -Xmn1g` | 307 (56) |
| 1000/150, under the profiler | 331 (56) | `CICompilerCount=4` | 329 |
| | | `MaxInlineLevel=15` | 331 (58) |
| 1000/150 | 302 (54) | huge pages | 289 (52) |
| | | earlier on-stack replacement | 305 (55) |
| 500/150, huge pages, earlier replacement | 279 (40) | `-Xms1500m` | 277 (42) |
| | | fewer loop optimisations, no type speculation | 274 (35) |

| Long: compared with | | Option | |
|---|---|---|---|
| defaults | 782 (94) | directives, 1000/150 | 751 (52) |
| | | directives, 500/100 | 751 (40) |
| directives, 500/150, huge pages | 598 (39) | HotSpot's own inlining | 635 (70) |
| | | no huge pages | 671 (36) |

**Chosen: the directives, 500/150 and huge pages.** The fear was that less inlining would slow long
stages. Leaving out the compilers' own time, 500/100 did cost 3% (698 against 676), but 500/150 cost
nothing (549 against 555). Stages longer than these were not tried. Huge pages gain more as the data
grows. They are no merit of Carpool's: stock Spark could have them too, and our baseline does not.

Wrong guesses: with 16% of an executor's samples in the interpreter or in C1's code, mostly in
generated loops, we expected lower thresholds or more compiler threads to help. Neither did. Nor did
a larger initial heap. What each input sets up anew did not stand out in the profile, and was left.
Not tried: compiler thread priorities, which need root, `-DontCompileHugeMethods`, and Spark's
settings for splitting generated code.

## Executors with several cores

In a profile of the headline night on an idle host, tasks took 38.5 CPU seconds for each core of a four-core node, 32.4 on two cores and 29.9 on one, for equal shares of the rows.
The excess was in generated code and the small methods that it calls: an aggregate's loop cost five times as much for each core, and `PageRow.isNullAt` ten times. Those ran in C1's profiling code,
which counts calls and branches in memory that all threads share. We infer that the threads contend for those cache lines; no hardware counter confirmed it.

Each column below is one night of 30M rows on eight four-core nodes, each node with other flags. Figures are an executor's CPU seconds, with its tasks' and C2's parts in brackets.
The host had three to six runnable threads for each core, which hides some of the contention. Equal flags gave 133 and 132 in the first night, but one set gave 127 and 132 in the others, so take 3% for noise.

| | First | Second | Third |
|---|---|---|---|
| The flags above | 133 (102, 14) | 130 (99, 14) | 124 (95, 12) |
| Tier 4 thresholds at 15% | 126 (90, 19) | | |
| `-C1ProfileBranches` | 128 (96, 15) | | |
| No profile of inlined calls, casts or types | 132 (103, 13) | | |
| Seven compiler threads | 126 (95, 14) | | |
| Generated loops left to C1 | 140 (118, 5) | | |
| No inlining in C1 | 121 (93, 12) | 126 (95, 14) | |
| Thresholds at 10% for generated code | | 129 (93, 17) | |
| Both | | 127 (91, 19) | 132 (96, 19) |
| **Both, at 30%** | | | 120 (89, 14) |
| Both, at 10%, and a thread waits for C2 | | | 121 (87, 18) |

The choice takes about 6% off a large node's tasks, and 3% off its executor. Waiting for C2 does as well, but leaves a task's core idle on a machine that has compiler threads to spare.

## The driver and the daemons

With C1 alone, the driver took 30 seconds in place of 67, though C2 itself had used only 11. The price
is AES-GCM without intrinsics on Spark's own connections, about a tenth of the driver's samples: a job
that forces a very large broadcast will feel it. `CARPOOL_DRIVER_OPTS=-XX:TieredStopAtLevel=4` undoes it.

Daemons need those intrinsics for frames, so they keep C2, with thresholds three times as high: 21 (4)
against 24 (9). `-Xms96m` changed nothing (28 against 28).

## The class archive

Only a checkout's first build used to make it, so timings differed by whether the sources had been
edited. Now every build does, unless `CARPOOL_ARCHIVE=0`, and it covers our own planner and operators.
Janino stays outside it, because its jar is signed.

## The warm-up

Before an idle driver says that it is ready, it runs three small jobs over `range()` through the real
planner, exchange, operators and Parquet writer. They resemble no workload. It gives up after 10
seconds, on a failure, or when a job is submitted, and is skipped where the nodes on its machine claim
more than twice its processors, or with `CARPOOL_WARM_UP=0`. It runs uncoded, so frames stay cold.

**It saves nothing: it moves work from the night into `up`, and adds some.** That suits a pool that is
started before it is needed. A benchmark that leaves out the start should say whether it was on.

On the 2,10,3 pod, on a host with twice as many runnable threads as cores, it ran out of time and `up`
took 26 s. Seven seconds later no stage file or blob was left, and plain daemons had 121 to 131 MB,
which is over the 120 MB target; one that had not been warmed had 115. A job submitted in the middle of
a warm-up on three nodes ended it, and was complete 3 s after its submission.

## All together

Short, side by side, all with the class archive. CPU seconds are those of all processes.

| | `up`, seconds | CPU of Spark's processes in `up` | Night, seconds | CPU in the night |
|---|---|---|---|---|
| HotSpot's defaults | 14 | 21 | 66 | 468 |
| Our flags | 14 | 14 | 53 | 331 |
| Our flags and the warm-up | 24 | 58 | 49 | 306 |

The flags take 29% off the night's CPU. The warm-up takes a further 25 seconds off it, and spends 44.
The full night on the full pod was not measured in these three ways.

In an earlier warm run, the first job started 4.2 s after `carpool run` had read its files: 1.8 s
before the driver took the night up (the client connects and submits in that time), 2.1 s to plan 40
jobs, and 0.2 s to share and order their stages. A cold driver had been seen to plan for about 6 s, on
the full pod; that was not reproduced here.
