# Writing the output files

## The problem

Output must be byte-identical in any JVM (P1), and its second copy crosses the link uncoded. Jobs 23
to 26 write nearly all of the night's output bytes, and the other jobs write many tiny files.

By the design's experiments (not reproduced here), parquet-mr's writer lists a column's encodings in
`HashSet` order and shrinks row groups under memory pressure. Both can be worked around, so the choice
was made on size and speed.

## What was measured

About 146,000 rows of each job's real result, in the order that a reducer would have them, and the
first 20,000 of those. One thread, best of 3 to 8 runs by thread CPU time, on a machine with a load
of 20 to 85: **bytes are exact, times move by a third or more.** All are zstd 3 (but see doubles, below), and parquet-mr is
driven by Spark's write support. Bytes a row / nanoseconds a row:

| Writer | Job 23 | Job 24 | Job 25 | Job 26 |
|---|---|---|---|---|
| parquet-mr v1, as stock Spark but with microseconds | 27.0 / 1905 | 27.1 / 2720 | 20.4 / 3223 | 37.8 / 1086 |
| v1 without statistics | 26.9 / 1505 | 27.1 / 2174 | 20.3 / 2685 | 37.8 / 1086 |
| v2: deltas where the dictionary overflows | 26.0 / 1784 | 25.4 / 2956 | 19.9 / 2129 | 36.2 / 973 |
| v2 without dictionaries | 30.3 / 1433 | 27.2 / 1729 | 24.6 / 1499 | 37.9 / 828 |
| Our pages, first version | 25.3 / 771 | 23.5 / 1127 | 18.5 / 975 | 34.6 / 606 |
| **Our pages, as chosen** | 23.8 / 1120 | 22.4 / 917 | 17.5 / 1219 | 29.4 / 898 |
| 20,000 rows: parquet-mr v1 | 28.6 / 4285 | 28.5 / 2273 | 20.9 / 2701 | 37.6 / 2361 |
| 20,000 rows: ours | 25.5 / 1172 | 24.2 / 917 | 18.6 / 1494 | 33.7 / 960 |

A file of 20 rows and 12 columns took parquet-mr 7.7 ms and 4,731 bytes with a new Hadoop
configuration, as stock Spark has. Ours takes 0.4 ms and 3,523 bytes.

## The choice

No one setting of parquet-mr suits every column. So `carpool.spark.output` buffers a row group
(32 MB, counted from the data), tries each encoding on 2,048 values of each column, and writes the
pages itself. Spark's write support still defines the schema and takes nested rows apart, and
parquet-mr supplies the statistics, page headers and footer structures. No list in the footer comes
from a set, so nothing needs normalising afterwards. Files have row-group statistics, but no page
index and no page checksums: the store's digest covers the whole file.

Variations on the first version, in bytes a row:

| | Job 23 | Job 24 | Job 25 | Job 26 | |
|---|---|---|---|---|---|
| First version: zstd 3 | 25.29 | 23.49 | 18.51 | 34.61 | |
| zstd 1 | 27.13 | 23.20 | 18.06 | 39.19 | |
| zstd 5 | 25.06 | 23.20 | 18.26 | 29.49 | taken for doubles, which are all of job 26's gain |
| zstd 9 | 24.67 | 22.63 | 17.85 | 29.30 | twice the CPU |
| zstd 15 | 24.33 | 22.63 | 17.54 | 29.04 | ten times the CPU |
| zstd 3, matches from 4 bytes | 25.30 | 23.55 | 18.81 | 33.86 | |
| Dictionary sorted by value | 24.24 | 22.39 | 17.47 | 34.55 | taken |
| Dictionary sorted by frequency | 24.91 | 23.36 | 18.36 | 34.58 | |
| By class of frequency, then value | 23.97 | 22.41 | 17.44 | 34.57 | no better on three jobs |
| Ids at their exact width, not 1, 2, 4, 8 or 16 bits | 25.04 | 23.49 | 18.85 | 34.58 | both widths are now tried |
| Deltas padded to whole bytes | 26.08 | 23.75 | 18.74 | 34.86 | |

Two wrong guesses: that byte-aligned ids always compress better (it depends on the column), and that
the same would hold for deltas (it lost on every job).

## What is left

The same rows are smaller as blocks ([columnar-encoding.md](columnar-encoding.md)), because Parquet
cannot say "these doubles are short decimals" or "these microseconds are whole milliseconds". Job 26's
coordinates take 4.9 bytes each, against 2.8 in a stored chunk. `BYTE_STREAM_SPLIT` might help, but
Spark 4.1's vectorised reader has no decoder for it.
