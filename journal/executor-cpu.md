# Executors' CPU: the cache of generated classes, and Parquet's writer

## The problem

The night waits for its cores, not for the link. In a profile of a pool's second night (10 million rows, about 790 CPU seconds),
the executors' JIT compilers took 101 s, although the same SQL had just run. Writing Parquet took 60 s, and its zstd 21 more.
No change could alter an output's bytes.

Every figure below is one thread's CPU time at a nominal 2.1 GHz, with old and new alternating, on a host with a load of 70 on 32 cores.
**Single runs move by a third, and medians by 5 to 10%.** No whole night was timed with these changes.

## The cache of generated classes

`Settings.Engine` asks for 1,000 classes, but executors kept 100. Spark sizes the cache once, from the settings of the first thread that
generates code. In an executor that is a task, and our tasks carry only their job's own settings.

`ExecutorMain` now creates the cache before any task runs. That moves 0.25 s of class loading from the first task to the start.
The alternative was to send the setting with every task, but then one kind of task that lacks it would bring the bug back.

We compiled the 161 whole-stage classes of Spark's plans for the night three times over, in three JVMs for each size. Milliseconds:

| Cache | First pass | Second | Third |
|---|---|---|---|
| 100 classes | 2,915, 2,754, 2,741 | 1,433, 1,344, 1,319 | 1,238, 1,225, 1,149 |
| 1,000 classes | 2,545, 2,593, 2,696 | 11, 14, 13 | 9, 12, 12 |

That is only Janino's part. A cached class also keeps its machine code, and one run of a prototype put the whole gain at 16% of a
second night and 1% of a first. SQL whose literals change every night still compiles anew.

The larger cache has two costs:

- A class takes 35 KB of heap, so a full cache takes about 35 MB, where the smallest executor has 512.
- A class compiled for a program keeps that program's class loader alive, with its static data, and no later program can use it.
  Ten times as many finished programs would have stayed in memory. Their classes are now dropped with the program's `Workspace`.

`CodegenCacheTest` counts the cached classes and the programs' class loaders in real executors.

## Parquet's writer

1. **Sort and bounds.** A dictionary was sorted as boxed integers with a comparator, and Parquet's statistics saw every value.
   Dictionaries now use the radix sort of [the stable sort](stable-sort.md), after skipping the strings' common prefix.
   A plain loop finds the two extremes.
2. **Filling.** Each value went through a test of its type, and each string or decimal through an object. `FlatFields` now reads the
   unsafe row's memory, with one loop for each kind of field.
3. **Mixed rows.** One nested field, float or wide decimal sent the whole row through Spark's write support. Now only that field goes there.

Each run writes a file of up to 150,000 rows from one reused unsafe row, zstd included, under an executor's JIT options, and its bytes are
compared with 0.3.0's. Only the night's four jobs were profiled. Nanoseconds for each value, as the median and (the worst) of 11 runs:

| Rows | 0.3.0 | 1 alone | 2 alone | 1 and 2 | All three | Cycles for each value |
|---|--:|--:|--:|--:|--:|--:|
| Job 23 | 127 (137) | 102 (110) | 109 (120) | 89 (101) | 91 (99) | 266 to 191 |
| Job 24 | 120 (137) | 99 (106) | 107 (117) | 88 (103) | 89 (95) | 251 to 186 |
| Job 25 | 149 (159) | 127 (139) | 136 (149) | 108 (139) | 105 (118) | 312 to 220 |
| Job 26 | 121 (127) | 117 (128) | 114 (119) | 111 (116) | 107 (113) | 254 to 224 |
| TPC-H `lineitem` | 88 (95) | 86 (89) | 74 (80) | 68 (80) | 69 (75) | 185 to 146 |
| TPC-H `customer` | 208 (224) | 199 (215) | 181 (213) | 173 (198) | 179 (206) | 437 to 375 |
| URLs and hashes | 346 (454) | 280 (294) | 329 (366) | 252 (352) | 253 (342) | 727 to 532 |
| Strings of 1 KB | 11,970 (13,772) | 11,163 (14,426) | 11,215 (12,925) | 11,912 (13,589) | 12,153 (13,495) | 25,136 to 25,520 |
| 600 columns | 209 (224) | 190 (208) | 184 (206) | 178 (192) | 158 (187) | 438 to 331 |
| `lineitem` with an array, a struct and a wide decimal | 192 (212) | 191 (207) | 188 (199) | 187 (210) | 133 (147) | 404 to 280 |
| Only those three | 447 (489) | 396 (496) | 417 (546) | 379 (459) | 370 (477) | 938 to 777 |
| Files of 100 rows | 674 (727) | 711 (821) | 684 (727) | 722 (788) | 713 (787) | 1,416 to 1,498 |

On the night's jobs the first change saves 14%, the second 10%, and all three 24%. An earlier series gave 10%, 8% and 23%.
The third saves 29% on mixed rows, and its other differences are noise. Long strings gain nothing.
**Files of 100 rows are 6 to 9% slower,** or 0.1 ms each, probably because the radix sort allocates its tables for every dictionary.

`ParquetBytesTest` pins digests that were taken from 0.3.0's writer. One trap is that a dictionary orders strings by signed bytes,
and the statistics by unsigned ones.

### Ways to fill the columns

Nanoseconds for each value without encoding, as medians of 11 runs. Two figures are two series.

| | Job 23 | Job 25 | Job 26 | `lineitem` | 600 columns | 100 rows |
|---|--:|--:|--:|--:|--:|--:|
| 0.3.0 | 36, 32 | 46, 43 | 30, 26 | 40, 39 | 50, 49 | 123 |
| **A loop for each kind of field** | 29, 24 | 38, 34 | 20, 15 | 32, 26 | 41, 30 | 110 |
| [Code generated for the schema](../benchmarks/parquet-writer/generated-code.patch) | 22, 22 | 33, 28 | 15, 14 | 24, 25 | 37, 34 | 224 |
| [Batches of 256 rows, read by column](../benchmarks/parquet-writer/batched-rows.patch) | 26 | 36 | 17 | 26 | 29 | 142 |

- **Generated code** was the plan, and once warm it takes another 5% off the writer. But every executor must compile it for every schema.
  A schema's first file took 104 to 128 ns a value against 89 to 118 for job 26, and 273 to 347 against 172 to 190 for 600 columns,
  not counting the JIT's own threads. 36 of the night's 40 outputs are small. The loops need no generator, so they won.
- **Batches** should have won by keeping each column's counters in registers. They were no faster, except on very wide rows.
- **Filling the columns inside the stage's own generated code** would also spare the unsafe row. A prototype of that saved 17% of the
  last stages of jobs 23 to 26. It was not built here: it needs an operator that returns no rows and finds the writer through a
  thread-local, so every other reader of a last stage's rows would have to change.
- The first version for mixed rows read through a view even if no field was flat, and prepared the write support even if all were.
  It was up to 15% slower on such rows, so both cases now skip that work.

## What is left

A value of the night still takes about 205 cycles, of which filling takes 30 to 80. Moving its 10 to 20 bytes once at 10 GB/s would take
2 to 4. In the profile, the largest parts besides zstd are hashing values into dictionaries, and copying the column buffers as they
double, which starts again with every file.
