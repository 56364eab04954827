# A scale model of Larkspur on 16 machines

## The question

[The projection](../docs/larkspur.md) says that the disks bind Larkspur's night. No night has run on slow disks, or with a page cache that is small beside its files. [The disk check](planner-disks.md) counts only what the processes ask the kernel for.

**With Larkspur's disk and link for each core, and far more files than page cache, is the planner within 20% in time and 10% in bytes?**

One host cannot answer that. Its nodes share one page cache and one fast disk. So no node can wait for its own disk while the others are idle, and what one node has read costs the others nothing.

## The model

| | Larkspur | The model |
|---|---|---|
| Small, mid and large machines | 80, 400, 120, with 8, 16, 32 cores | 2, 10, 4, with 1, 2, 4 cores |
| Scans, for each core | 128 million | 2.6 million, and 100 million in all |
| The shared link, for each core | 9.2 Mbit/s | The same, and 349 Mbit/s in all. It has no multicast |
| The disk, for each core | 18.75 MB/s of reads and writes together | 12 MB/s of reads, and 12 of writes |
| A task's memory | 1.9 GB | 40 MB, which is as much for each row |
| Chunks of the largest table, for each core | 16.5 | The same, of 3.3 MB each |
| The page cache, as a part of the files | 0.7% | 7%: 175 MiB on a small or mid machine, and 350 on a large one |
| Tables | Four copies, on mirrored pairs | The same |

These machines limit reads and writes separately. The planner expects 64% of the bytes to be reads, so 12 MB/s of reads takes as long as 18.75 MB/s of both.
A seventeenth machine is the client. It makes the data and DuckDB's answers, and its traffic is not limited. Nothing is limited during loads and fetches.

## The prediction

This was committed before the machines started. The build is `3880b97e`. [The sizes](../benchmarks/sizes/scale-model.toml) come from the same thin samples as Larkspur's, with another seed than the run's.

| | Seconds | GB on the link | GB read | GB written | Busy seconds: link, cores, disks |
|---|--:|--:|--:|--:|---|
| The cold night, of 27 days | 307 | 11.8 | 78.1 | 43.7 | 270, 97, 174 |
| The next night, with the 28th day | 136 | 4.0 | 42.9 | 21.2 | 92, 74, 93 |
| A cold night of 28 days, with a large node lost at its start | 460 | 18.8 | not given | not given | 431, 112, 202 |
| Stock Spark, with one copy of each output | 924 | 39.7 | 79.3 | 48.1 | 911, 195, 179 |

The first row is 27/28 of the planner's figures. The planner counts the scrubber's 2 MiB/s in the disks' time but not in their bytes, so we added its 9.5 and 4.2 GB to the reads.
