# Reducers pass rows on in pages

## The problem

In a profile of the cold night at 30M rows, the tasks that write outputs took 408 of 2,297 CPU seconds. About 130 of those were spent making unsafe rows and taking them apart again. A sort
had its rows in [pages of columns](columnar-sort.md), and Parquet wanted columns, but each stretch of generated code between them ended in an unsafe row. A string cost a call to `copyMemory` and a `UTF8String`
each time, and a row with a reply went through three of those.

| CPU seconds | |
|---|--:|
| Generated code and projections, of which 44 wrote strings to unsafe rows | 131 |
| Parquet's zstd | 62 |
| Copying unsafe rows to Parquet's columns | 44 |
| Parquet's dictionaries and bounds | 45 |
| Parquet's encodings, hashing and writing | 35 |
| Decoding, sorting, aggregates and the rest | 91 |

## Options

| Option | |
|---|---|
| Patch `UnsafeWriter` and `UTF8String` | It would help every operator, but the data path uses no patches, so that it stays easy to move to another Spark. Not tried |
| Generated code calls Parquet's buffers, as an earlier prototype did | It saves one more copy. But a task's writer could then no longer count rows or choose a file for each, and sorts and joins would gain nothing |
| **Generated code fills pages** | One piece of code serves sorts, joins, replies and files. A page never changes, so a reader can note a range of it and copy that later |

## What was built

- `PageCode` adds a row to a page straight from an operator's variables. A sort takes its rows that way, and `ToPagesExec` ends a stage with it. A sort's own pages pass through untouched.
- The Parquet writer notes consecutive rows of a page, and copies them a column at a time. It still adds up each row's bytes, so row groups end where they did. The reference keeps to unsafe rows for its files, and so checks this path.
- `AttachExec` generates code, so a chunk's row goes from its decoded columns to the page.
- `CompiledMergeJoinExec` reads its buffered side from pages. A key's rows are held and spilled by the window's `PartitionRows`, which counts in 64 bits, and only if the other side has that key.
- `ShortCopies` copies a string of up to 32 bytes as four words, with no branch on its length.
- A dictionary hashes 256 values ahead, and keeps its entries in a small buffer of their own. Its page was compressed twice, for the trial and for the file, and is now compressed once, or not at all if its ids alone lose.

No file's bytes changed.

## Measured

The night's jobs over 3M rows, one at a time on two nodes in one process, with maps included. These are the CPU seconds of all tasks in two warm runs of each build, on a host loaded to several times its cores.
The builds ran side by side. "After" still has Spark's merge join, with pages only on its streamed side.

| Job | Before | After |
|---|--:|--:|
| 23: a reply, then Parquet | 5.4, 5.6 | 2.9, 3.4 |
| 24: a sort, then Parquet | 4.8, 5.6 | 3.1, 3.6 |
| 25: a merge join and two broadcast joins | 7.1, 7.9 | 5.5, 6.9 |
| 26: a window over numbers | 2.1, 2.0 | 1.8, 2.1 |
| 01: a window with a small output | 1.1, 1.0 | 1.0, 1.1 |

So the gain is for strings and large outputs. A profile of all three runs of seven jobs shows what each change gave, in the tasks that write files:

| CPU seconds | Before | After |
|---|--:|--:|
| Generated code, its reads of pages and columns, and filling pages | 16.8 | 8.5 |
| Copying to Parquet's columns, with all of `ShortCopies` | 5.5 | 2.5 |
| Dictionaries and bounds | 3.9 | 3.5 |
| Encodings | 3.0 | 1.8 |
| zstd | 8.9 | 8.1 |
| All | 46 | 31 |

The merge join by itself took TPC-DS q72 from 57 and 56 s to 53 and 50, in [a plan that was mostly other work](plans-from-the-rows.md#joins-that-multiply-rows).

**The roofline.** Those tasks gave outputs of about 32M rows of a dozen columns, so a row costs about 1,000 ns, of which zstd is 250. Its 170 bytes are moved about six times, which is 100 ns at 10 GB/s.
With the files' bytes fixed, the floor is therefore near 350 ns. The dictionaries gained less than was hoped: their cost is hashing and comparing each string, and not the table's cache misses.

## Not done

- **Parquet's zstd** is now a quarter of these tasks. Level 1 would save about a third of that, but [adds 7% to some outputs](output-files.md) and changes every recorded plan's bytes.
- **The second copy** doubles all of this for large outputs. Copying them would put about 700 MB on the link, which is scarcer than the cores.
- A row that a broadcast join finds is still an unsafe row, and each of its strings costs `UTF8String`'s constructor.
- Pages are never reused, because any reader may keep one.
- Full joins, and joins whose buffered key is computed, floating-point, collated or nested, stay with Spark's operator. `explain` says so.
