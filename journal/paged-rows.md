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

MEASURED

## Not done

- **Parquet's zstd** is now a quarter of these tasks. Level 1 would save about a third of that, but [adds 7% to some outputs](output-files.md) and changes every recorded plan's bytes.
- **The second copy** doubles all of this for large outputs. Copying them would put about 700 MB on the link, which is scarcer than the cores.
- A row that a broadcast join finds is still an unsafe row, and each of its strings costs `UTF8String`'s constructor.
- Pages are never reused, because any reader may keep one.
- Full joins, and joins whose buffered key is computed, floating-point, collated or nested, stay with Spark's operator. `explain` says so.
