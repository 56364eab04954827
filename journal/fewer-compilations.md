# Compiling each generated loop once, and passing maps' rows in pages

## The problem

A fresh pool's first night (30M rows, 15 nodes) took 1,848 CPU seconds at 3880b97e, of which executors took 1,462. The aim was to cut 500.
**The changes on this page cut about 375.** They help a cold night far more than a warm stage.

Generated code and its reads of pages took 320 s, and the executors' compilers 200. One executor's compilation log showed why: C2 compiled `processNext` 69 times, and 37 of those
were thrown away. We took the cause to be that C2 leaves out the branches that it has not seen taken. A stage's loop shared its method with the code that opens its input and
meets its end, and an executor has only a few partitions of each stage.

## What was built

1. **Loops run in stretches** (`LoopsInStretches`). The loop over rows is a method that returns after about 256 rows, and its caller opens and ends the input.
   Sorts, windows and aggregates do that, and `BatchRowsExec` does it in place of Spark's `ColumnarToRowExec`. In a smaller night's log, 15 of 109 such methods were thrown away.
2. **A map's rows reach its encoder in pages** (`PagedRow`, `PageTile`), and no longer one by one as unsafe rows. Stripes are routed by their column.
3. **Integer arithmetic under ANSI rules allocates nothing** (`ExactArithmetic`). Spark makes a closure for each `+`, which costs a call into the JVM until C2 has compiled the loop.
4. **`date_trunc` to a week, month, quarter or year** works on the day's number, in UTC.
5. **Executors get bytecode** (`PrecompiledExec`), since the driver has compiled the source anyway. A program's stages still send source.
6. **A task hands its map outputs to the daemon together** (`OutputHandover`), at most 500 ms after the first. So a longer task still saves its finished outputs for a later try.
7. **Samples generate no projection,** where they generated one for each chunk.
8. **An aggregate of sorted rows** keeps only the current key's groups in its index, which then stays in the cache.
9. **A sort of sorted runs** fills its pages directly, and reuses its arrays.
10. **Decoding** joins planes without reading the target, and spreads values around nulls in a counted loop.
11. **The warm-up** shuffles a third of the rows, and maps them several times. It no longer calls `upper()`, which took 1.4 s of each executor's time to start ICU.

## Measured

These are two profiles of the full night, one run each. The first had an idle host, and the second shared it with about ten busy cores. zstd did the same work in both.
The changes were made together, so each line is the part of the profile that one change aimed at. Lines overlap, and the first also gains from changes 2 and 3.

| CPU seconds | Change | Before | After |
|---|---|--:|--:|
| Generated code, what it calls of Spark, and its reads of pages | 1 | 320 | 152 |
| Executors' compilers | 1, 5, 11 | 200 | 152 |
| Routing rows, and copying them to pages and to the encoder | 2 | 75 | 42 |
| Encoding runs | 2 | 58 | 48 |
| Checked arithmetic | 3 | 24 | 5 |
| Dates | 4 | 14 | 5 |
| Janino, or loading bytecode | 5 | 27 | 7 |
| Calls to the daemon, at both ends | 6 | 36 | 18 |
| Key samples' projections | 7 | 7 | 2 |
| Finding groups | 8 | 51 | 44 |
| Sorts of sorted runs | 9 | 38 | 31 |
| Joining planes and spreading values | 10 | 21 | 12 |
| zstd | | 166 | 163 |
| **Executors** | | **1,462** | **1,107** |
| **Daemons** | | **230** | **210** |

At 3M rows on three nodes, all 335 output files had the bytes of 3880b97e, and all 40 outputs had DuckDB's rows. The night on 40 nodes was not run again.

## The roofline

Whole jobs over a million scans, warm, in one thread, from reading chunks to encoding Parquet. Figures are cycles for each scan at 2.6 GHz: the median and (the range) of three JVMs.
The two builds ran side by side, on a host with several times as many busy threads as cores. DuckDB 2.0.1 ran the same SQL three times on one thread, from Parquet to Parquet with zstd.
It shuffles nothing, while Carpool encodes and decodes every shuffle.

| Job | Before | After | Its maps | Its later stages | DuckDB |
|---|--:|--:|--:|--:|--:|
| Copy twelve columns to Parquet | 1,667 (1,485-1,747) | 1,265 (1,165-1,636) | | 1,265 | 2,238 |
| 03: a window by three numbers, and an aggregate | 712 (657-846) | 699 (699-714) | 241 | 474 | 1,168 |
| 05: two windows by a string, and two aggregates | 981 (911-1,084) | 844 (753-926) | 220 | 624 | 1,872 |
| 10: an aggregate with a group for each row | 779 (776-895) | 722 (686-735) | 435 | 263 | 418 |
| 18: a broadcast join, and sums of decimals | 882 (608-1,048) | 942 (779-1,001) | 882 | 62 | 364 |
| 24: a sort to Parquet | 2,629 (2,308-2,764) | 2,500 (2,321-2,707) | 766 | 1,747 | 3,996 |
| 25: a merge join and two broadcast joins, to Parquet | 3,494 (3,385-3,574) | 3,760 (3,116-3,946) | 721 | 3,038 | 3,703 |
| 37: a broadcast join, and few groups by strings | 347 (318-399) | 334 (303-419) | 300 | 34 | 124 |

Warm, the builds mostly differ by less than the noise. Sorts, windows and Parquet take 0.45 to 0.65 of DuckDB's cycles. **Broadcast joins with an aggregate take 2.6 times as many,** and are the widest gap.
They are still Spark's operator, which looks up one row at a time and makes an object for each string. Moving a scan's twelve columns once would take about 30 cycles,
but zstd alone is 15% of the executors' night, and stays so while the bytes must stay the same.
[Maps](map-side-cpu.md#maps), [sorts](columnar-sort.md#measured) and [aggregates](batched-aggregate.md#cycles-for-each-row) have figures of their own.

## What failed, and wrong guesses

Each was tried once. Flags were tried side by side, with one node of a small pool for each variant.

- **Aligned writes for Parquet.** They had halved the cost of map outputs, but Parquet's writes went from 4.3 s to 8.0 between the two profiles. We took the change out, and did not find the cause.
- **C1 alone for generated code** saved 8 s of an executor's C2, and cost about as much in its tasks.
- **Making tasks wait for generated code to compile** gained 1.5% once loops ran in stretches, which is within the noise.
- **Collectors' flags.** `AlwaysTenure` and a larger young generation each saved 0.4 s of an executor's 95. Two thirds of the collector's time was in the kernel, probably in first touching the old generation.
- **Daemons with C1 earlier, or with C2 only for ciphers and hashes,** gained nothing that we could see.
- **The warm-up still ran out of its 10 s on the 15 nodes,** on the shared host. On two nodes it ended after 8 s. Its gain was not measured by itself.

## What is left

- Making runs takes 86 s, and the 17 jobs that read the log by shipment each decode its runs again.
- Filters and computed columns under a sort still go row by row, through code that each executor compiles.
- A shared scan's `if (wanted) column else null` is still computed, and each stage still makes its own pass over a table.
- Parquet's buffers grow afresh for each file.
