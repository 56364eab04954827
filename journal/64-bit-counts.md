# Counts have 64 bits

**The rule:** a count, offset or size that grows with the data is a `long`. An `int` is allowed only where a constant bounds it, or where overflow fails the job with an error.

At [Larkspur's size](../docs/larkspur.md) one customer has 139 billion scans, and one hub 132 billion. An `int` ends at 2.1 billion.

## The window operator lost rows

`PartitionRows.size`, its cursors and the generated code's indexes were unchecked `int`s.

| Rows of one partition | What 0.3.0 did |
|---|---|
| From 2^31 to 2^32 | The size was negative, so every frame was empty and every `lag` was null. At row 2^31 a cursor ran off the end of its file, and the node was blamed. A query that stopped earlier, for a `LIMIT`, succeeded with those wrong values |
| From 2^32 to 2^32 + 2^31 | The size was small and positive again. The job succeeded without 2^32 of its rows |

They are now all `long`s.

Spark defines `row_number`, `rank`, `dense_rank`, `percent_rank`, `cume_dist` and `ntile` with INT counters, which wrap silently when ANSI mode is off. The options:

| Option | Outcome |
|---|---|
| Rely on ANSI mode's overflow error | A job may turn that mode off, and Spark's message advises exactly that |
| Write 64-bit versions, and fail only when a result does not fit | Not built. It would help `ntile`, `dense_rank` and the two ratios, but only where our operator runs, and stock Spark could not check the results |
| Fail as soon as the partition has too many rows | Chosen. The error comes before any row of the partition, names the function, and suggests a running `count(*)` |

## Spark's own operators

Spark collects one key's rows in `ExternalAppendOnlyUnsafeRowArray`, which counts them in an unchecked `int`. By its source, once that count is negative it adds rows to a heap buffer that its readers never see. We did not reproduce this.
`WindowExec`, pandas window functions, session windows, the cartesian product and the buffered side of a sort-merge join all use it.

| Option | Outcome |
|---|---|
| Patch that class in each executor | Not built. It would be exact, but it is one more bytecode patch, and every SQL job would depend on it |
| Compare each row's key with the one before | Not built. It would repeat the join's own comparison for every row |
| Read the key of every 1,024th row of the sorted input | Chosen (`GroupSizeLimits`) |

The check is slightly too strict in two ways. It may fail a key that is within 2,048 rows of the limit. It also fails a join's key of over 2^31 rows that matches nothing, which Spark would have skipped. Null keys are exempt.

## What was reviewed

We searched the main sources for narrowing casts, `int` fields, and `int` parameters that name rows, bytes or offsets, and read the code around each hit that could grow with the data. Only the windows needed a change.

| Where | Its `int`s are bounded by |
|---|---|
| `columnar` | One flush of 32 MB. A buffer grows through `Math.toIntExact`, and decoded lengths are checked |
| `sort` | One run of 2^28 rows. Runs are merged without a count, and their blocks and bytes are `long`s |
| `output` | One row group of 32 MB, towards which nulls count too. A file's rows and offsets are `long`s |
| `task` | Inputs, partitions, samples, and a divided share's runs of 8 MB. Row counts and row numbers are `long`s |
| `load`, `stream`, programs' records | One chunk, line or batch, each with a limit of its own |
| Limits and recursion | The `LIMIT`, which is an INT in SQL |
| The shuffle's protocol | Inputs, partitions, nodes and passes. The two 32-bit lengths are those of one fetch, which both ends limit. Offsets and sizes have 64 bits |
| The shuffle's worker | One buffer, page or frame: each cast follows a `min` with that size. A sender sends at most 2^31 frames of one group, and the rest is fetched like any gap |
| The store | 2^19 frames of an upload, which is checked, and one window of a read. Files' sizes and offsets are `long`s |
| The pool's records | Rows and bytes are `long`s. A page of chunks stores a size in 32 bits, and is not used if a chunk is larger |

One documented limit of Spark's stays unchecked: `monotonically_increasing_id()` assumes fewer than 2^33 rows in a partition.

## Tests

`CompiledWindowTest` starts the row indexes just below 2^31 and 2^32, in memory and on disk, and compares with Spark's operator. `GroupSizeLimitsTest` starts the counts 10,000 rows below the limit.

We also ran real partitions once, over `range(0, N, 1, 1)`. Each takes several minutes.

| Rows | Query | 0.3.0, on a pool | Now |
|---|---|---|---|
| 2^32 + 1,000 | `count(*) OVER ()` | Succeeded with 1,000 rows, and a count of 1,000 | All 4,294,968,296 rows, with that count (in one process) |
| 2^31 + 1,000 | The same with `LIMIT 1` | Succeeded with a count of 0 | 2,147,484,648 (on a pool) |
| 2^31 + 1,000 | `row_number()` | Not run | Its tasks fail with the new error (on a pool) |
| 2^31 + 1,000 | A whole count, a running count and `lag` | Failed with `EOFException` on both nodes, and started again | Every row is right (in one process) |

That pool replaced its executors during these jobs, probably because killed copies of the tasks did not stop inside their partitions. `OverflowFile` now checks for a kill every 16,384 rows.
