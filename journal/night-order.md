# Where the night's time goes, and the order of its work

## The problem

The headline night took 118-128 s, with 25 of 32 cores busy and the link 56% busy. So neither was full, and it had not improved for a while.

## The profile

async-profiler, on six mid nodes at 10M rows with `--coding auto` at 40 Mbit/s, on a busy host. Shares of the executors' 773 CPU seconds, start-up included:

| | | | |
|---|---:|---|---:|
| JIT compilers | 17% | zstd | 7% |
| Other generated code | 13% | Parquet, without zstd | 7% |
| Hash aggregation | 13% | Garbage collection | 6% |
| Encoding blocks, without zstd | 9% | Janino, and loading classes | 5% |
| Sorting | 8% | Decoding blocks, without zstd | 3% |

**It is flat.** No method has more than about 3%. Trials take 2%, and digests under 1%. In the headline night itself, by the kernel's count, executors took
about 2,600 s (C2 280, C1 65, collection 50), daemons 285 (C2 60) and the driver 45.

The larger loss was idle time. Busy cores, and the link's load in percent, every 4 s from the 20th to the 56th:

| | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|
| Before: cores | 31 | 30 | 30 | 30 | 31 | **16** | **6** | **10** | 30 |
| link | **16** | 94 | 100 | 100 | 100 | 100 | 100 | 100 | 57 |
| After: cores | 31 | 31 | 30 | 28 | 25 | 26 | 30 | 29 | 26 |
| link | 100 | 70 | 100 | 100 | 100 | 100 | 100 | 100 | 100 |

A job's stages all had its priority, on the cores and on the link. So the first jobs' reducers ran ahead of later jobs' maps, while the link had little to carry.
Then the stage that 16 jobs share crossed behind the heaviest jobs' bytes, while its riders held the twelve places and the cores stood still.
And the last jobs to start had tables of their own to try, map and send.

## The choice

`NightOrder` has three orders where there was one. Light jobs are first in all, and users' priorities still prevail.

- **Jobs** that have a table to shuffle start first, and those that only ride start last.
- **Cores** map tables before they reduce anything.
- **The link** carries first the tables' stages with the fewest bytes for each job that waits for them.

The headline night (30M rows, seed 41, 202 Mbit/s), a fresh pool for each run, all on one idle virtual machine. The outputs of these runs were not fetched.

| | Seconds | CPU seconds | Busy cores | Job 37 ended at |
|---|---:|---:|---:|---:|
| The old order | 117.0, 116.0 | 2,972, 2,904 | 25.4, 25.0 | 16, 17 |
| The new, but mapping the heaviest tables first | 108.4, 104.9 | 2,918, 2,831 | 26.9, 27.0 | 42, 47 |
| That, with 40 jobs at once | 108.5 | 2,961 | 27.3 | 57 |
| That, with no lighter jobs started between the heavy | 108.1 | 2,991 | 27.7 | 83 |
| That, with the cores' order on the link too | 113.8 | 3,106 | 27.3 | 44 |
| **The new, mapping in the order that jobs start**; on another machine | 123.5 | 3,352 | 27.1 | 31 |

The second row is 8% faster than the first. We took the last, for job 37's sake. It was run once, on a machine whose cores waited 40 s for their host's,
and chosen because it keeps as many cores busy; [it was timed afterwards](#the-two-orders-in-turn). The fifth row does so too, which leaves the link's own order unproven.
Link bytes were 1.69-1.72 GB in all.

**The price:** job 37, which the guess does not count as light, ends later, and so does the median job: at about 94-97 s against 89-91 (the first two rows).

On that other machine, at 10M rows and 118 Mbit/s, one run each:

| | Seconds | CPU seconds | Busy cores |
|---|---:|---:|---:|
| The old order, `auto` | 70.5 | 1,572 | 22.3 |
| The new, `auto` | 67.8 | 1,713 | 25.3 |
| The new, r=4 | 69.3 | 1,794 | 25.9 |

So `auto` was no longer behind r=4, by less than the noise. We had [suspected its trials](choosing-r.md#what-a-trial-does-not-see). In the profiled night the first ones took 2-6 s,
on cold JVMs, and later ones 0.5-2 s. That matters most for jobs that start late, and those now need no trial. The old order's r=4 was not run again.

## The two orders in turn

Runs alternated, old first, each on a fresh pool; each night had a virtual machine to itself. Every output was fetched and equalled DuckDB's, with the same bytes in both orders.
The commits differ by more than the order. Stock Spark was not run again.

| Night | Commit | Seconds | CPU seconds | Busy cores | Cores waited for their host's, s | Median job ended at | Job 37 |
|---|---|---:|---:|---:|---:|---:|---:|
| The headline | Old, `4fbbbd4` | 126.6, 118.7, 128.0 | 3,143, 2,986, 3,283 | 24.8, 25.2, 25.6 | 117, 9, 87 | 97, 90, 95 | 20, 17, 25 |
| | New, `96437c3` | 106.0, 115.4, 119.5 | 2,835, 3,085, 3,188 | 26.7, 26.7, 26.7 | 3, 7, 25 | 92, 100, 106 | 37, 28, 31 |
| 10M rows, seed 57, unlimited link | Old, `4fbbbd4` | 42.8, 37.7, 42.5 | 1,149, 1,014, 1,122 | 26.8, 26.9, 26.4 | 9, 0, 1 | 31, 26, 30 | 12, 10, 9 |
| | New, `ab04055` | 40.2, 39.8, 45.3 | 1,060, 1,065, 1,189 | 26.4, 26.8, 26.2 | 1, 1, 8 | 32, 32, 36 | 13, 12, 15 |

The waits include set-up, and in each night's first run DuckDB's check.

- **The headline's median fell by 9%, which is within the spread.** The ranges overlap, and the host disturbed two of the old order's runs. Against the third the gain is 3%.
  The fastest new run also took r=2 for 413 MB, where the other five did for 249, and so mapped less. What held in every run is 4-8% more cores busy.
- **On an unlimited link the night is no shorter and no longer**, within the spread.
- **The price showed on both links.** Job 37 and the median job end later. In the headline so do jobs 23 and 24, at 90-95 and 73-82 s against 63-77 and 52-57.

Not measured: slower links, `--no-share`, and other workloads.

## Large nodes fell behind on a shared host

Once the night took 73 s, its last 16 s kept under half of the cores busy. We suspected admission, and the jobs that start late. But the three four-core executors were full to the end, while the other twelve nodes idled.
In the busy part each had got only 2.3 cores, against 1.4 for a two-core node and 0.85 for a one-core node. `up` starts each node in a session of its own, and Linux's autogroups weigh all sessions alike.
Their tasks also [cost more for each row](jvm-and-warm-up.md#executors-with-several-cores).

`CpuWeight` now lowers the weight of the smaller nodes' sessions, in proportion to their cores, where the nodes crowd their host. It needs no privilege. **It gains nothing on separate machines,** or where autogroups are off.
Stock Spark's executors in the benchmarks share one session, so they never had this handicap.

With the weights and the new compiler flags, half of the cores idled only for the last 4 s, and 14% for the 12 s before. That is one run, beside other work that took
about ten cores and filled some of the gaps, so the weights' gain by itself is not measured.

Not tried: one session for all nodes, which a node that is restarted later could not join, and more stealing, which P6 bounds.

## Wrong guesses

- **That twelve jobs at once were too few.** In the old order, 40 took 135.2 s against 148.0, but that machine was settling: its cores waited 103 and 276 s
  for their host's, and busy cores rose only from 24.8 to 25.8. In the new order 40 gain nothing, and they would need more disk.
- **That twice the partitions would suit the caches.** The next run there took 105.3 s, but the driver and the daemons were faster by as much as the executors,
  so it was the machine. It sent 5.7% more bytes.
- **That forcing C2 to inline Spark's unsafe copies and strings would pay.** They have about 7% of the samples. No share moved.

## What is left

- About 30 s in, the map outputs reach Linux's threshold for dirty pages, and it writes some 8 GB at once. For 3 to 7 s, ZooKeeper's syncs, outputs' syncs and deletions then wait behind those writes, and up to half of the cores idle.
  Syncing the kept runs early would not avoid it, since they are only 2.9 of the 19 GB written. Writing fewer copies of each map output would.
- A fixed, pre-touched young generation of 1.2 GB cut collection from 6% to 2% in the profile. In the headline it is under 2% already, and the old generation
  would be too small for stages that spill. Not taken.
- The first 4 s, for planning, and the last 8, use half the cores or less.
- `Dictionary.sorted` sorts boxed numbers (1.7%), and a table's strings are hashed again for each shuffle though its chunks had dictionaries (2%).
