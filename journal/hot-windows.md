# Windows with a hot key

A window gives all the rows of a key to one task. One of Larkspur's customers has a tenth of the scans, and one hub nearly as many, so at the full size
jobs 28 and 33 to 36 each had a task of between 47 minutes and 37 hours. Stock Spark has no remedy: its adaptive execution splits only joins.

## Options

1. **Partition the whole input by range**, on the keys and then the order, with the sample that `ORDER BY` uses. No key need be found hot. But then any key can straddle a
   bound, so every partition needs totals. Ties cannot be cut, and most of job 36's delays are zero. This was the first plan, and it was dropped on paper.
2. **Take totals in a scan before the shuffle,** and put them in the plan as constants. It needs no second read of the shuffle. But the answer would then be right only if two runs of the input
   agreed row for row, which a shared scan or a sum of doubles beneath need not. Dropped on paper too.
3. **Cut only the hot keys, and take totals from the shuffle itself.** The cuts then affect only the balance. Whatever the sample says, the answer is the same.

We took the third. `adaptive.SplitWindows` decides, and `RangedRows` builds the plan, nearly all of it from Spark's own operators.

## How it works

- A seeded sample of keys and `ORDER BY` values gives the hot keys, and cuts at their quantiles. The recorded plan has a digest of each key's cuts.
- `RouteToRangesExec` gives each row the number of a range. Other keys are hashed. A range has about a quarter of a mean partition.
  A key's ranges were first dealt to the partitions in turn. They now go to ascending partitions, [to keep the window's order](bugs/split-window-scrambles-sorted-rows.md).
- The window then runs by range and key. What it needs from other ranges comes in three ways:

| Function | What it gets | How |
|---|---|---|
| Ranks; running and whole `count`, `sum`, `min`, `max`, `first`, `last` | The other ranges' totals | A stage aggregates the hot rows by range. If order matters, it sorts them and keeps each range's last running value. One task combines those, and they are broadcast and joined |
| `lag`, `lead`, `ROWS` frames | Edge rows | A stage keeps each range's first and last rows. They are broadcast, and `EdgeRowsExec` adds them as copies. An empty or short range is passed over |
| `RANGE` frames with offsets | All rows within reach | These can be millions, so the map sends copies. Ranges are made wider until a row has at most four copies on average |

- Copies take part in frames, and are dropped before anything else is computed. So a bounded frame is folded from the same rows in the same order, and even a sum of doubles is exact.
- Peers stay together for ranks and `RANGE` frames. Otherwise a value that several cuts share is dealt to those ranges by the number of its chunk, which keeps the peers' order of arrival.
- A later window over whole partitions of the same keys, as in jobs 28 and 36, uses the same ranges, and needs no second shuffle.
- Positions are added as BIGINTs. `row_number`, `rank` and `dense_rank` fail beyond an INT, and the other ranking functions do not.

With ANSI on, one range's own sum of BIGINTs can overflow although no running sum does, and at first that failed the job. Decimals would have room, but Spark adds wide ones as `BigDecimal`s.
A sum of doubles beside it could tell whether the result has wrapped, but not provably. So `CheckedSums` adds with wrapping, and also adds the values without their lowest eight bits. The two agree to within the number of rows unless the result has wrapped.

A sum of decimals has ten digits more than its values, but never over 38. Spark's window adds with any number of digits, and checks only each row's result. So where the sum has all 38, `UnboundedSum` does the same for a range,
and passes its result on as bytes, since no row could hold it. Keeping such windows whole was the other option, but `DECIMAL(38, 18)` is what Python's and Scala's decimals become. Cutting each value in two would cost a division for each row.

The reverse happened too. A split window's sum was finished in a projection, which Spark evaluates only for the rows that a later filter keeps. So a job gave right numbers where stock Spark fails on a row that it then drops.
A filter that is always true now reads each sum.

## The least size

A split costs a sample, a second sort of the hot rows, two small stages, and the job's place in a shared scan. One task gets through five million rows in about a second, so smaller keys are left alone.
At 30M rows no key of the night is that large, and no window of it is split.

## Measured

16M rows in 32 partitions, with 100,000 even keys, or with 40% of the rows in one of them. Tasks ran one at a time in one process, on a host loaded to four times its cores. The *path* is what 32 cores
would need for the tasks alone: for each stage, its longest task or a 32nd of all its tasks, whichever is more. It leaves out the link, and the time to start a stage. Each build ran in one process, with three warm runs, so the builds did not alternate.
"Before" also lacks the columnar sort and maps. The answers were the same.

| CPU seconds | Even keys: all tasks | Path | A hot key: all tasks | Path |
|---|--:|--:|--:|--:|
| Running sum and `row_number`, before | 6.9-7.1 | 0.26-0.31 | 8.0-9.0 | 3.5-4.2 |
| After | 3.1-3.5 | 0.14 | 5.4-6.1 | 0.23-0.26 |
| `lag`, before | 5.2-5.6 | 0.22-0.25 | 6.9-7.5 | 3.4-3.6 |
| After | 2.9-3.3 | 0.13-0.14 | 5.9-6.3 | 0.26-0.29 |

So a hot key costs 1.6 to 2.2 times the path of even keys, where it cost 12 to 16 times. **That misses the target of 1.5.** No pool was timed, and neither was stock Spark. A profile shows three costs:

- Looking a row's key up in a Scala map took a tenth of the tasks' time. It is now a Java map, which was not timed again.
- The map's columns all go through rows. `ColumnarMaps` could pass over `RouteToRangesExec`, as it does a broadcast join. `EdgeRowsExec` makes rows too.
- The hot rows are sorted twice. Totals other than `first`, `last` and `dense_rank` need no sort, and edge rows need only a heap.

### After those three

`ColumnarMaps` now passes over the router, `EdgeRowsExec` passes batches on, and totals that ignore order are hash aggregates. The same two jobs, with their Parquet files, ran on two nodes in one process. These are CPU seconds of all tasks, for two warm runs of each build.

| | Even keys | A hot key | Ratio |
|---|--:|--:|--:|
| Running sum and `row_number`, before | 6.7, 7.4 | 8.9, 9.7 | 1.3, 1.3 |
| After | 6.9, 5.7 | 7.9, 8.4 | 1.1, 1.5 |
| `lag`, before | 5.7, 5.6 | 9.2, 9.2 | 1.6, 1.6 |
| After | 5.4, 6.0 | 6.6, 7.8 | 1.2, 1.3 |

Batches took the last stage of `lag` from 4.6 s to 2.8, with [pages](paged-rows.md) as a part of that. The totals' stage fell only from 0.8 s to 0.6. The columnar map gained nothing on three columns of numbers, which was a wrong guess:
the hot map still took 3.2 s against 1.5. What was left was the router, which hashed each key twice and searched the cuts with Spark's comparator. It now hashes once, and searches integer cuts without a branch.

### On a pool, beside stock Spark

`benchmarks/bin/each-job WORK --hot-keys 16000000` gave these seconds, on four nodes that shared eight cores with other work. Each is the median and the range of three runs that alternated with Spark's.

| | Even keys | A hot key | Ratio | Stock Spark: even keys | A hot key | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| A join | 2.5 (2.4-2.7) | 2.6 (2.2-2.9) | 1.06 | 5.0 | 7.1 | 1.42 |
| `lag` | 2.1 (2.1-2.4) | 3.2 (2.8-5.3) | 1.50 | 7.5 | 21.1 | 2.82 |
| Running sum and `row_number` | 2.3 (2.0-2.5) | 4.8 (4.4-6.3) | 2.09 | 8.0 | 33.4 | 4.20 |

The 2.09 was a fault of the method: all the even runs came first, and the host's load nearly doubled before the hot ones. `each-job` now alternates them. In three alternating runs on a far busier host, the running sum took
8.2, 6.8 and 7.8 s with even keys, and 9.9, 9.0 and 7.4 s with the hot key. **That is 1.15 by the medians, and 1.32 in the worst pair.** An earlier build gave 1.33 and 1.41 in two pairs that did not alternate.
The split itself was not made faster, and no idle host was timed. There the three more stages that it waits for, 0.7 s in all here, may weigh more.

### What the night pays

No window of the 30M-row night is split, so whatever it spends on looking is overhead. In a profile of that night on an idle host, the tasks that sample keys or measure sides took 22 of 1,765 CPU seconds, and the rules 1.6 in the driver: **1.4%**.
That leaves out the fixed costs of those stages' tasks. The log's shared shuffle waited 0.9 s for its sample, of the night's 73 s. The night was not timed with and without the rules, since its runs differ by more than the 3% that is allowed.

## What went wrong

- The first `EdgeRowsExec` gave only the last range of each partition its edge rows. A `for` over a Scala `Range` is strict, and all its elements were one reused row. The differential test showed it at once.
- Spark drops an `ORDER BY` whose rows a window with no `PARTITION BY` has sorted already. A split would have lost that order, so `AskedLayouts` now covers global sorts, and such a window stays whole.
- A later window takes its totals straight from the shuffle if no filter lies between. The search for a filter stopped at the *nearest* split window, and not at the first. So a third window counted rows that had been dropped before the second.
  The test of three windows missed it, because Spark had merged two of them. It takes `PARTITION BY k, g` and then `g, k` to keep them apart.

## Not done

- That case could be split too, if the dropped sort were put back.
- `avg` of decimals, `nth_value` and frames that end at the partition's end could be combined exactly, and are not.
- `lag ... IGNORE NULLS` can reach any distance. `last(...) IGNORE NULLS` over the earlier rows is split.
- Pandas window functions are never split.
- Edge rows are still found by a sort, which is a tenth of a `lag` job. A heap would do.

## Which windows are split

| These can be split | Over |
|---|---|
| `row_number`, `rank`, `dense_rank`, `percent_rank`, `cume_dist` and `ntile` | Their own frames |
| `lag` and `lead`, without `IGNORE NULLS` | Up to 10,000 rows |
| Any aggregate | A `ROWS` frame of up to 10,000 rows, or a `RANGE` of numbers or of days. For a `TIMESTAMP`, the session's zone must be UTC |
| `count`, `min`, `max`, `first`, `last`, and `sum` of integers or decimals | The whole partition, or from its start to the current row or the one before |

Any other function keeps the key in one task. The report says why, and `carpool explain` warns of it beforehand. The usual one is a running or whole-partition `sum` or `avg` of doubles, which ranges would round differently: sum a `DECIMAL`, and divide by a `count`.
Collated and nested keys stay whole too, and so do the rows that tie in `ORDER BY`, if there is a rank or a `RANGE` frame.

A window also stays whole, and says so, if it calls a Python function, if it follows a `DISTRIBUTE BY` of its keys, or if a later step relies on its order, as an `ORDER BY` does that repeats the window's own.
A split window shares no shuffle with other jobs. What follows it on the same key is shuffled again, except for a window over whole partitions.
