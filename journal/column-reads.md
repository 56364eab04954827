# Reading only a scan's columns

## The problem

A chunk had one digest, so a scan read all of it to verify any of it, and a chunk over 64 MiB was read twice. Many of the night's scans need
under half of a table's bytes, and at Larkspur's sizes the disks are what the night waits for.

## The options

| | Why not |
|---|---|
| Digests of each section or page, with blocks as they are | A section is about 30 KB. Skipping so little saves a disk nothing, and the kernel reads it ahead anyway. |
| A file of digests beside each chunk | The same, and the store would have to make, move and delete two files as one. |
| Columns end to end, with a footer that checks itself | Another intact chunk of the same size would pass. The catalog's digest is the only proof of which chunk it is. |
| The same, with the footer's digest in the catalog | It is sound, but changes every stored list of chunks, every recorded plan and `StoredFile`. |
| **The same, with the hash's state in the footer** | Chosen. |

The footer holds the state of the file's XXH3 hash after all that comes before it. A reader resumes that hash over the footer alone, and must get
the catalog's digest. So it has verified the footer, and each column's digest in it. The store, repair, the scrub and the catalog did not change.
This relies on the library's format for a state. If that changed, scans would fall back to whole reads, but recorded plans could no longer make
their chunks again, so `ChunkLayoutTest` pins the bytes.

**A wrong guess:** the first version kept a whole chunk's columns in memory, and left chunks over 64 MiB as they were. But a large table's chunks
have up to 512 MiB, so it would have missed the very tables that it was for. A chunk now has groups of 32 MiB, which are read one at a time.
If a column is damaged, the scan has the daemon fetch the chunk, and goes on from that group.

Chunks under 128 KiB, and those with a block over 34 MiB, keep the old layout. So do the tables of earlier releases, until they are loaded again.
The blocks are the same in both, so a recorded plan can make either.

**The cost:** jobs no longer come upon damage in columns that they do not read. The scrub finds it, as it does for tables that no job reads.

## Measurements

The part of a chunk of `scan_events` that the kernel read from the disk (`read_bytes`), with a cold page cache and 8 MiB of read-ahead.
These are single runs of the first version, which read the same ranges in the same order, but had only one group.

| Columns | Their share of the bytes | 0.7 MB chunk | 5.8 MB | 41 MB |
|---|--:|--:|--:|--:|
| None, as for `count(*)` | 0 | 0.006 | 0.001 | 0.000 |
| One | 0.11 | 0.12 | 0.11 | 0.13 |
| Three, with the first | 0.21 | 0.41 | 0.21 | 0.23 |
| Six | 0.48 | 0.51 | 0.48 | 0.57 |
| All twelve | 1 | 1.00 | 1.00 | 1.00 |

Columns are read from the last to the first, so that the kernel does not take the scan for a sequential one. A read at the file's very start
still sets off some read-ahead. The footer takes about 500 bytes. Laying a chunk out costs the loader under 1 ms for each MB, and reading
all its columns costs the same CPU time as a whole read did.
