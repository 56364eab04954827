# A stable sort

Spark's sort breaks ties differently when it spills, and its radix sort moves rows with null keys (both from the design), so
[P1](byte-identical-output.md) needs another. Most of the night's jobs sort all their rows, so it also has to be fast.

[The sort now keeps rows in columns](columnar-sort.md). This page is about its first form, which copied unsafe rows.

## Options

1. **Spark's `SortExec` with an arrival ordinal as the last key.** A few lines. It loses Spark's radix sort, which takes one key only.
2. **Our own**, `carpool.spark.sort`. Spark sorts by an 8-byte prefix of the *first* key, and follows two pointers for every
   comparison that ties. In the night the first key always ties: it is a shipment, a scanner or a facility.

One reducer's rows of `scan_events`, in arrival order, from memory. Milliseconds for the task, less those of the same task without a
sort; medians of 7 interleaved runs on a busy machine:

| Keys | Rows | Bytes a row | `SortExec` | With ordinal | Ours | Gain |
|---|---|---|---|---|---|---|
| shipment, time, event | 1.0M | 57 | 1,201 | 1,202 | 316 | 3.8 |
| the same and a fourth, all columns | 1.0M | 156 | 1,473 | 1,483 | 369 | 4.0 |
| scanner (a string), time | 1.1M | 40 | 966 | 1,035 | 328 | 2.9 |
| facility (skewed), time | 1.0M | 49 | 552 | 616 | 232 | 2.4 |
| shipment alone, as for a join | 1.0M | 57 | 362 | 1,121 | 209 | 1.7 |
| facility, type, shipment, as after an aggregate | 0.1M | 41 | 168 | 166 | 37 | 4.5 |

We took our own. In a profile of the whole night it has 14% of the samples.

## How it works

- Each key becomes 64-bit words as the row arrives: a null flag, and a number or the first 31 bytes of a string.
- Each word is cut down to the bits that vary. A shipment id takes 20 bits, and a constant word none.
- As many of those bits as fit go into one `long`, above the row's number. These are radix sorted. Stretches that tie are refilled with
  the next bits. The row's number makes the sort stable.
- Spark's generated ordering decides only what the words can't: longer strings, collations, wide decimals, nested types.
- Memory is reserved from the task's manager. Runs are [encoded, and spill to disk only if they must](planner-disks.md#spills), and a merge prefers the earlier run. Another
  operator can take the memory even while the result is being read.

## Wrong guesses

- **That sorting would be the cost.** The first version gained 2.3x on the first line, 1.4x on the fourth, and *lost* on the fifth
  (300 ms against 235). Most of its samples were in fetching the sorted rows, one cache miss after another. Touching 128 rows ahead in a
  tight loop, so that the misses overlap, took the first line from 385 ms to 235, and the fifth to 172 (on a quieter machine than the table's).
- **That huge pages would help much** with those misses. The lines ranged from 4% slower to 16% faster.
