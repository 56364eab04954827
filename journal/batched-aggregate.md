# The batched aggregate

**Two problems.** Hash aggregates took a tenth of the night's CPU, mostly waiting for one cache miss after another and copying rows into
the sort behind them. And any aggregate whose result depends on the order of its rows, such as `avg`, [sorted every input row](byte-identical-output.md):
100 million joined rows in 40 groups took 33 s, against stock Spark's 3.4 s.

**One operator solves both.** A hash table that never spills already folds each group's rows in their order of arrival, so it gives the very bits of
a stable sort and a fold. Only spilling breaks that, because Spark then merges partial buffers. `BatchedAggregateExec` never merges.
It is put in when a stage is bound, and changes no stage id, no map output and no file.

## How it works

- Generated code packs a row's keys and arguments into longs. A string key becomes a number in a dictionary.
- Up to 512 rows are looked up at once. Their slots and groups are loaded in tight loops first, so that the misses overlap.
- The updates are Spark's own expressions, so every function that Spark defines by expressions works, with its overflows and errors.
- A group's keys and buffers are one record, in pages that are never copied.
- The groups' numbers are radix-sorted by key, in place of a sort of rows.
- Where Spark generates no whole-stage code (over 100 fields, or a function such as `filter`), the same code runs on whole rows.

## Spilling

| Option | Same bits as in memory? | |
|---|---|---|
| Spill buffers and merge them, as Spark and Comet do | No | Sums of doubles round differently, and an ANSI sum overflows at other rows |
| Flush a partial aggregate at a fixed number of groups | Yes, but not today's | It sends more rows over the link, and does nothing for a final aggregate |
| Exact sums, in 2,000-bit accumulators | Yes, but not Spark's | It helps neither `first` nor `stddev` |
| Keep the full table, and sort the rows of other keys | Yes | The table holds all the memory that the sort needs, and cannot give any to another operator |
| **Put the groups into a stable sort, and all later rows behind them** | **Yes** | A key's buffers come out first, and its fold carries on from them |

Only the last was built. After a spill no row is folded until the end, even a hot key's. Spark would start a new table, which gains only where
equal keys come close together. That case was not measured.

## Cycles for each row

6 million rows from `range`, with scattered keys, in one thread at 2.6 GHz. Each figure is the median of three runs, with the worst in brackets, on a host that had three times as many
busy threads as cores. Spark's three plans alternated, and DuckDB 2.0.1 ran just before them. Both of Carpool's also sort the groups. Making the keys takes 14 cycles in Spark and 21 in DuckDB, and is included.

| Groups and functions | Stock Spark | Carpool before | Batched | DuckDB |
|---|--:|--:|--:|--:|
| 40, count and sum | 60 (125) | 135 (151) | 65 (75) | 39 (42) |
| 100,000, count and sum | 247 (296) | 395 (413) | 135 (161) | 83 (114) |
| 2 million, count and sum | 1,650 (1,930) | 1,130 (1,210) | 257 (400) | 231 (242) |
| 40, avg | 52 (70) | 239 (330) | 55 (62) | 26 (31) |
| 100,000, avg | 138 (231) | 192 (273) | 91 (200) | 83 (94) |
| 100,000 strings, count | 629 (983) | 450 (634) | 291 (304) | 164 (172) |
| 40, sum of a product of decimals | 556 (608) | 546 (606) | 166 (200) | 70 (70) |
| 2 million, count and sum, spilling in 50 MB | 2,700 (3,400) | 2,320 (2,560) | 611 (824) | |
| 2 million, avg, spilling in 50 MB | 3,290 (3,310) | 572 (840) | 965 (1,160) | |

"Before" has the new columnar sort already, so it flatters the old `avg`. An `avg` that spills early is slower than that plain sort, since it writes each row once more.

**The roofline.** A large table costs two dependent misses for a row, a slot and a record. At about 250 cycles each and ten at once that is 50 cycles, and
writing and sorting a new group for every third row adds about as much. We are at 2.5 times that, and level with DuckDB. With few groups nothing misses, and
packing a batch costs what Spark's two-level map does. DuckDB is twice as fast there. Indexing the groups directly by a narrow key would close that gap.

## Whole jobs

Task CPU seconds, every stage once in one process, the better of two runs, against 24d70f09. Only this operator differs, and all files and shuffled bytes were equal.

| | Before | After |
|---|--:|--:|
| Job 09, 3M rows | 5.6 | 2.9 |
| Job 16 | 1.5 | 0.7 |
| Job 27 | 6.6 | 4.2 |
| Job 29 | 2.4 | 1.5 |
| Jobs 06, 12, 37 and 40, which have few groups or do little else | 2.6 | 2.7 |
| TPC-H at scale 1, 22 queries (stock Spark, reading Parquet: 57.8) | 33.7 | 25.9 |
| Its query 1 (stock Spark: 5.8) | 7.3 | 2.5 |

## What each later change gained

- **Decimals in longs** (`CompactArithmetic`). Spark multiplies decimals as `BigDecimal`s, and so adds those of different scales. TPC-H query 1 went from 3.2 and 3.0 s to 2.1 and 1.7 s, in alternate runs on a busier host.
- **Whole rows, outside whole-stage code.** 150 averages went from 6.8 s to 3.4 s, and an average of `size(filter(...))` from 1.15 s to 0.58 s. The columnar sort came in between, and helps the first figures too.
- **Long string keys.** Sorting only their first 32 bytes by radix left URLs to a comparator, which was a third of the job. With 256 bytes and the new radix sort, 4.9 s became 3.5 s.

## Wrong guesses

- **That a function's arguments can be evaluated ahead.** `sum(a / b) FILTER (WHERE b <> 0)` and `first(a / b)` must not fail on the rows that they skip. Arguments are guarded by their filter,
  and a function that is not known to read every row gets its columns instead.
- **That asking for memory cannot make the asker spill.** With two aggregates in a task, one's request made the other spill, whose sort took the first one's memory. The first then spilled again, and lost its groups. The test found it only with a sorter that asks for memory in other steps.
- **That a sum of doubles has fixed bits in a fixed order.** The sum of two NaNs has the bits of one operand, and the compiler may swap them. Files already had only the usual NaN, and now this operator's map outputs do too. Spark's operators still may not.
- **That a decimal is the same as a long and as a `BigDecimal`.** Under ANSI rules Spark casts 0.999999999999999999 to the INT 0 in one form and 1 in the other. Results are read in the form that Spark reads them in.
- **That stock Spark is an oracle for `first` and sums of doubles.** Its sort is not stable, so the test gives it a stable one.

## What is left to Spark

`carpool explain` names each case. Functions with a state of their own (`collect_list`, `percentile_approx`, `mode`, users' functions) still sort their rows. A table of such states would
hold every group's list at once, outside the task's memory. With the columnar sort they take 0.6 to 1.5 times stock Spark's CPU. Keys with a collation take 1.5 times, and could be hashed by their collation keys.
