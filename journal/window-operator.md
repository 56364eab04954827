# A window operator in generated code

On a fast link the night is bound by the executors' CPU. In a profile of one executor, Spark's window classes had 12% of the samples,
and half the jobs use them. `WindowExec` stands outside whole-stage code generation. It copies each row to an object of its own, makes
iterators for each partition, calls a projection for each frame, and writes each row out again with its results. Most of the night's
partitions are one shipment's few scans, so that overhead is all there is.

## Options

1. **A streaming operator** that is pushed one row at a time, with the last few values in fields. It suits `lag` and running sums over
   `ROWS`. But `lead` and `RANGE`, SQL's default frame, emit many rows for one, and generated code queues those on the heap without
   bound. Not built.
2. **Spark's algorithm in generated code**, `carpool.spark.window`. It holds one partition, and pulls its rows straight from the
   [sorter](stable-sort.md). So it can stop after any row, and one mechanism serves every frame.

We took the second.

- Since [the columnar sort](columnar-sort.md), a partition is a range of the sorter's pages, and `RANGE` offsets of any type are compiled. The rest of this page is as first written.
- A partition's rows lie end to end in one reused array. Past 8 MB they move to a file. At first they moved to the spilling buffer that `WindowExec` uses,
  which [ran out of memory](fleet.md#what-broke) when two windows shared a large partition.
- Aggregates keep their buffers in fields. A frame is folded first row to last, and only refolded when its start moves, so sums of
  doubles and overflows come out as in Spark.
- `lag` and `lead` of a column are read only if an operator above wants them, often after a filter. All that could fail is evaluated
  for the same rows as in Spark.
- A `row_number() <= n` limit becomes a test in the loop that loads the partition.
- `WindowExec` keeps: partition keys that are floating-point, collated or nested; `lag` and `lead` with `IGNORE NULLS`; `nth_value`;
  imperative aggregates; frames from a moving start to the partition's end; `RANGE` offsets on keys other than `INT`, `BIGINT` and `DATE`.
  It also runs whenever code is not generated.
- As in Spark, a *sliding* frame's rows must fit the heap.

It is put in when a stage is bound, after its fingerprint is taken, since it changes no byte. `CompiledWindowTest` compares it with
`WindowExec`, byte for byte and in order, on random queries, on overflows, and on partitions larger than memory.

## Two smaller rewrites, made at the same point

- **`UtcArithmetic`.** `hour`, `minute`, `date_trunc` and casts to `DATE` go through `java.time` objects. `getLocalDateTime` and
  `microsToDays` had 2% of the executor's samples. In UTC they are now divisions.
- **`RedundantSteps`.** A sort of sorted rows is dropped. The two halves of an aggregate become one where no exchange parts them, which
  is usual once a scan is shared.

## Measured

Task CPU seconds at 10M rows, in one process with one thread, with the product's stages, blocks and output files. Before and after ran
side by side, once, on a machine loaded to twice its cores: a single job's figure can be off by a tenth. Every output's digest was the same.

The window operator and UTC arithmetic together, without sharing:

| Job | Window | Before | After |
|---|---|---|---|
| 01 | `lead`, by shipment | 10.1 | 7.7 |
| 05 | `lag`, then a running `RANGE` sum | 13.0 | 9.6 |
| 20 | four `lag`s of wide rows | 15.7 | 11.1 |
| 23 | first row of each event | 29.4 | 25.2 |
| 26 | four `lag`s, every row written out | 8.7 | 9.7 |
| 34 | a sliding `RANGE` count | 8.3 | 4.1 |
| 36 | a rank and a count over large partitions | 9.1 | 4.9 |
| All 22 jobs that were run, each with a window | | 184.6 | 143.3 |
| The whole process, with the JIT compiler | | 266 | 216 |

Window classes fell from 15.1% of that process's samples to 3.3%, and generated code rose from 7.9% to 8.8%. Job 26 alone got slower,
and we did not find out whether that was noise.

`RedundantSteps`, with sharing: job 27 went from 14.8 to 10.1. Six other jobs with aggregates went from 25.1 to 24.1 in all, which is
within the noise.

On a pool of three nodes, with all three rewrites, all 40 outputs equalled DuckDB's.

## Not done

- Hash aggregation into many groups waits on memory: `BytesToBytesMap.safeLookup` had 12% of the samples of ten jobs that
  aggregate. A small table that flushes into the sorter might do better.
- Job 23 sorts every map's rows to drop a few duplicates early.
