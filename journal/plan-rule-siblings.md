# Looking for the planner's mistakes elsewhere

The wrong answers and crashes of SQL jobs in 0.4.0 fell into seven classes. A review listed other places that could have the same mistakes, and each was tried.

| Place | Case | Verdict | Test |
|---|---|---|---|
| `SortInputs` | A user's function of nested values with nulls, before a sort or on a Parquet scan | [Showed, and is fixed](bugs/lambda-before-a-sort-reads-null-elements-as-zero.md) | `ValuesTest` |
| `FoldCode`, `RowAggregation` | A guarded quotient in a `FILTER`, also without whole-stage code | [Showed, and is fixed](bugs/aggregate-filter-clause-ignores-its-guard.md) | `GuardsTest` |
| `CombinedCopies` | Two distinct counts of guarded quotients | [Showed, and is fixed](bugs/column-and-sort-key-lose-their-guards.md) | `GuardsTest` |
| `Request` | The same quotient below and above a window with a reply | Showed, and is fixed with that | `GuardsTest` |
| `CompiledMergeJoins` | A quotient between two merge joins | No bug: stock Spark fails too | |
| `Request` | A partial sort aggregate above a join with a reply | Its plan lacked a sort, and [is fixed](bugs/top-rows-after-a-join-are-wrong-with-a-reply.md) | `RepliesTest` |
| `KeptPartitions`, `KeyStripes` | A join on two keys above a join on the first, beside a sort | Is right | `KeyStripesTest`, `RandomPlansTest` |
| `AggregatesByJoinKeys` | A `DISTRIBUTE BY` in a join's side | Is right | `AggregatesByJoinKeysTest` |
| `LaterFilter` | The default values of unusual types | [Showed for the spatial types, and is fixed](bugs/reply-fails-on-a-spatial-column.md) | `UnusualTypesTest` |
| `FoldPlan` | The same | Is right for eight unusual types that have an order | `UnusualTypesTest` |
| `WindowNeeds`, `FunctionsCode`, `ScanUse` | Unchecked casts | Did not show in [Spark's own tests](stock-sql.md#with-every-threshold-at-its-lowest) | |
| `AskedLayouts`, `AdaptivePlanner.unsorted` | An added `DISTRIBUTE BY`, `CLUSTER BY` or `SORT BY` that Spark drops | [Any edit of the text now runs the job again](bugs/output-stays-unsorted-after-sort-by-is-added.md) | `PlansFromRowsTest` |
| `NeighbourKeys`, `UselessPartials`, `AggregateRides` | A hot window above an aggregate, alone and in a night | Is right since [samples see only their own job](bugs/job-that-shares-a-shuffle-differs-from-its-reference.md) | `SamplesInANightTest` |
| `UnevenAggregates` | It records nothing | No bug: see below | |
| `PruneByRows`, `SplitWindows`, `KeptPartitions`, `UnevenAggregates` | Random values above each, which are read twice | [Fixed for all rules at once](bugs/subquery-sees-other-random-rows-of-a-pruned-table.md) | `RepeatedReadsTest` |
| `PruneByRows` | A cast that throws in a folder that a computed key or a window leaves out | [Showed, and is fixed](bugs/join-fails-on-folders-that-spark-prunes.md) | `RejectedFoldersTest` |
| `PruneFolders` | An `OR` of tests on two folders of one chunk | [Showed, and is fixed](bugs/filter-with-rand-prunes-no-folders.md) | `RejectedFoldersTest` |

`UnevenAggregates` chooses by a seeded sample of the table's chunks, and `reference --plan` rebuilds the same chunks. On a real pool, after an append, it kept the shuffle of one job and changed that of another.
Both jobs had the bytes of `reference` and of `reference --plan`.

## Which plans are validated

`Checked` at first covered only the rules that run before a plan is cut into stages. It now covers three more steps.

- Stripes are validated as if they were a hash of their own, so stripes on only one side of a join are caught.
- The cut into stages, which puts shared scans in place of exchanges, is checked for columns and orders.
- So are the binding of a stage's scans and each rule in `FasterOperators`. A stage's leaves declare no partitioning, so that is not checked again.

The planted bugs `reply-drops-a-needed-sort` and `bound-stage-drops-a-needed-sort` are both caught, with the check's message. The second runs on a table that is in order anyway.

## Why job 23 has other bytes on each pool after an append

Its rows stay in their chunks and get a reply, so it writes one file for each chunk. An append draws the order of its batches from the id of the table's last segment, which is random. On unequal nodes the batches differ in size, so each pool cuts the new rows elsewhere.

Two fresh pools of 1, 4 and 1 nodes got the same load and the same append. The job's first 20 files were equal, and the 15 of the append differed. On each pool, all 35 had the bytes of `reference` and of `reference --plan`.
A recorded plan has its table's chunks, so no promise is broken.

## After an upgrade

A pool of 0.4.0 ran the night's 40 jobs on a million rows and kept their runs. After the upgrade the same night ran all its 441 maps again, and wrote new runs. All 40 of the old recorded plans gave the old bytes.
Four jobs of a pool of 0.3.0 also reused no map, and their plans replayed.
