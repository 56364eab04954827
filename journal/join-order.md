# Joining the smaller tables first

## The problem

Job 25 joins the log to `shipments`, and the result to `customers`. Once `customers` is too large to broadcast, all 1.4 trillion joined rows are shuffled again: 33 TB, uncoded.

## Options

| Option | |
|---|---|
| Spark's cost-based reordering | It needs the numbers of distinct values of each column, which tables do not keep. Not tried. |
| Order the joins by samples of their results | Samples of two tables hardly match, unless both are drawn by the same key. Not built. |
| **One rule, from the tables' rows** (`SmallerJoinsFirst`) | A third table sinks to the table that has its key, if that spares a table at least four times as large its second shuffle. |

The rule loses if the first join drops most of the smaller table's rows. So it leaves a query alone if any larger table on the way has a filter, or any join has a hint, is an outer join or compares more than columns.

At full size `shipments` is shuffled twice, the second time with the customers' columns, and no longer shares its shuffle. `FullSizeNightTest` shows that the log is shuffled once. The net saving has not been measured.
