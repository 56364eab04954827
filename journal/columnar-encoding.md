# The block format of chunks and pieces

## The problem

At r=4 every chunk is scanned, and its map output encoded, four times, and every byte of that output
may cross the link. So bytes a row and CPU a row both set the makespan. Pieces are small: 500 to
5,000 rows as a rule, and very often under 20.

## How it was measured

A throwaway harness ran on about 315,000 rows of each of the night's tables (10M scale), one thread,
best of 3 to 8 runs by thread CPU time. The 32-core machine carried a load of 20 to 85, so **bytes
are exact but times move by a third or more between runs.** Trust only large differences in time.

## Shuffle pieces

Bytes a row / nanoseconds a row to encode, with 34 partitions. The two baselines put Spark's unsafe
rows, each with a length, through lz4 or zstd 1, without the stream framing that Spark would add.

| Columns | Rows a piece | Rows + lz4 | Rows + zstd | Blocks | Decoding blocks |
|---|---|---|---|---|---|
| 4 of `scan_events` | 1 | 42.9 / 451 | 46.5 / 2144 | 26.3 / 191 | 315 |
| | 10 | 29.5 / 205 | 22.9 / 1017 | 13.3 / 200 | 29 |
| | 100 | 22.7 / 157 | 14.3 / 307 | 7.9 / 95 | 17 |
| | 500 | 21.4 / 145 | 12.9 / 303 | 6.5 / 129 | 21 |
| | 3,000 | 19.3 / 166 | 12.6 / 229 | 6.0 / 98 | 21 |
| all 12 (job 23) | 10 | 98.1 / 523 | 70.8 / 1465 | 49.3 / 1014 | 326 |
| | 500 | 69.6 / 531 | 44.1 / 734 | 25.5 / 521 | 153 |
| | 3,000 | 68.4 / 472 | 42.9 / 532 | 22.6 / 564 | 129 |
| 8 of `telemetry` (job 26) | 10 | 54.1 / 199 | 46.5 / 859 | 23.1 / 277 | 55 |
| | 500 | 41.1 / 157 | 32.3 / 233 | 14.7 / 205 | 64 |
| | 3,000 | 40.0 / 186 | 31.5 / 241 | 13.5 / 172 | 66 |

From 100 rows up, blocks are a third of lz4's size and half of zstd's, for about the CPU of lz4. A
lone row costs three bytes and one a column. (The design's prototype had 30 bytes a row for job 23
at 3,000 rows; that figure was not reproduced.)

## Why chunks are blocks and not Parquet

| Bytes a row | Source (DuckDB's zstd Parquet) | Blocks | Blocks, in chunks of 5,000 rows |
|---|---|---|---|
| `scan_events` | 26.0 | 19.5 | 20.4 |
| `telemetry` | 23.1 | 13.3 | 14.4 |
| `shipments` | 27.0 | 15.6 | 15.8 |
| `invoice_lines` | 12.0 | 9.7 | 9.8 |

Opening a file of `scan_events` and decoding it to batches, against Spark's vectorised reader on
parquet-mr's zstd output:

| Rows in the file | Parquet: bytes a row | ns a row, 3 / 12 columns | Blocks: bytes a row | ns a row, 3 / 12 columns |
|---|---|---|---|---|
| 157,000 | 25.0 | 66 / 182 | 19.5 | 16 / 85 |
| 5,000 | 30.0 | 304 / 436 | 20.3 | 24 / 108 |

A code needs many batches, so a modest table has small chunks, and there Parquet's cost of over a
millisecond a file is most of the scan. The price is that only Carpool reads a stored table, and that
blocks have no statistics to skip by. So a block carries a format version, and a test pins its bytes.

## Options tried

Bytes a row at 500 / 3,000 rows a piece, for the three sets of columns above.

| Byte planes | 4 columns | Job 23 | Job 26 |
|---|---|---|---|
| Bit-packed, never zstd | 7.71 / 7.67 | 28.7 / 29.1 | 18.7 / 19.1 |
| Always try zstd | 6.47 / 5.94 | 25.3 / 22.6 | 14.4 / 13.2 |
| **zstd if a sample's entropy says so** | 6.50 / 5.95 | 25.5 / 22.6 | 14.7 / 13.5 |
| The same, with matches from 4 bytes and not 7 | 6.57 / 6.07 | 25.9 / 23.2 | 14.7 / 13.6 |

- The sample gives up at most 3% of the bytes. It pays on small pieces: at 100 rows of 4 columns,
  87 ns a row against 137. At 3,000 rows the difference was lost in the noise.
- Compressing text only from 400 bytes, not 96, halved the CPU of job 23 at 10 rows a piece (488 ns
  against 971) but took 56.7 bytes a row against 49.3. Bytes won.
- **A new encoder for each task was a third of the cost.** For 50,000 rows of 4 columns, a fresh one
  took 146 ns a row and a reused one 98, all from growing the row buffer. Each thread now keeps its
  last buffer behind a soft reference: 92 against 88.
- **A wrong guess:** the profile put the most time on gathering columns from rows, so they are now
  gathered 128 rows at a time. That alone gained nothing measurable (82-85 ns a row to flush, either
  way). The misses were being taken one after another; touching a tile's rows first gave 76-79.
- In a cold JVM, after loading classes, tasks of 50,000 rows ran at 400-560 ns a row and reached 125
  by the tenth.

Not tried: exceptions in a column of scaled doubles (one NaN sends that block's column back to raw
bits), and dictionaries shared between blocks (a piece must be readable alone).

## Bad bytes

A constant column or a zstd frame can expand without limit, so the decoder cannot bound its memory by
the format alone, and a fixed cap would refuse honest large values. Instead a section must be at least
1/1024 of any buffer that it decodes to, past the first megabyte, and the encoder pads the rare
section that is shorter. `BlockFuzzTest` found two faults, both nulls where Spark assumes none (a
variant's part and a map's key). With those refused it passed 1,000,000 inputs
(`-Dcarpool.fuzz.inputs=1000000`).

## Rows of many megabytes

An encoder reuses its buffers, and a huge row grows four of them: the rows, the text, zstd's output and the block. One task collected two lists of 38 MB with 836 MB of heap. The encoder kept about 150 MB from the first,
and Spark's generated code kept that list too. The second then filled the heap, which was collected 14 times in 10 s and ran out. On a pool the executor stopped answering.

The encoder now drops its buffers after a flush whose rows average 1 MB or more. That task then takes 7 s and three full collections. Dropping them after every flush was not tried, since growing them is a third of a short task's encoding.
