# Catalogs of a million chunks

## The problem

A table on 300 mirrored pairs has at least 44,850 chunks, and 28 appends that each fill every batch make 1.3 million. A table was one
deflated JSON document. ZooKeeper's 1 MB limit was no trouble, since documents are split into parts. But every change rewrote all of it,
and every daemon then fetched and parsed all of it again.

Repairs were recorded 64 at a time, so they were quadratic. A lost large node holds about 15,000 of 1.3 million chunks. By the figures
below, that is 240 rewrites of 53 MB, and each makes the daemons fetch the table again.

## The options

| | |
|---|---|
| A document for each segment | An append is cheap, but a repair still rewrites a segment, and every transaction and snapshot must span many documents. Not built |
| Daemons ask their pod's leader for their own chunks | The least traffic and memory. But collecting garbage would depend on a leader, and on how fresh its answer is, and the leader would still rewrite the table. Not built |
| **Pages inside the document** | Chosen. Transactions, snapshots and the collector's argument stay as they are |

A segment of 512 chunks or more keeps them in binary **pages** of 4,096, each a ZooKeeper node that the document names by its digest.
Digests, sizes and rows never change, so holders have pages of their own. A write keeps the nodes of the pages that are unchanged. A reader
fetches only the pages that it lacks, one at a time, and reads chunks from them in place. A daemon makes objects only for the chunks that
concern it. The leader repairs in the table's order, so 64 repairs touch one or two pages.

Short segments stay in the JSON, as do those with over 16 holders a chunk: in 40 like pods that form is smaller. A table of an earlier release is
read as it is, and gets pages when it is next written.

## Measured

One ZooKeeper server, 600 nodes and four holders a chunk, with random digests and sizes. Bytes are those on a client's connection, and times its
thread's CPU seconds. Each is from one run, on an overloaded host. `LargeCatalogTest` asserts the bytes, at any size with `-Dcarpool.large.chunks`.

| | 45,000 chunks: before | after | 1.3 million in 28 segments: before | after |
|---|--:|--:|--:|--:|
| Committing it | 1.85 MB | 1.30 MB | 53.4 MB, 6.5 s | 37.5 MB, 2.2 s |
| A daemon's first reading | 1.85 MB | 1.30 MB | 53.3 MB, 1.5 s | 37.5 MB, 0.3 s |
| What a daemon then keeps | 9 MB | 2 MB | 251 MB | 48 MB |
| An append of 100 chunks, for the writer and again for each daemon | 1.85 MB | 0.01 MB | 53.4 MB | 0.05 MB |
| Recording 64 repairs, likewise | 1.85 MB | 0.06 MB | 53.4 MB, 6.4 s | 0.10 MB, 0.5 s |
| Reading and repairing within 256 MB, the least heap of a daemon | Yes | Yes | Out of memory | Yes |

These were measured too, and left alone:

| | 45,000 chunks | 1.3 million |
|---|--:|--:|
| A stage's accepted roots, written once by the driver | 0.7 MB | 21 MB, 0.5 s |
| The chunks in a recorded plan, which is a file at the client | 5.5 MB | 158 MB |
| A manifest of 2,720 files | 0.12 MB | The same |

A job's record names segments, not chunks. The scrubber reads only the node's own store.

## What is left

- Every daemon still fetches and keeps every table once: 22 GB from three servers when 600 daemons start on 1.3 million chunks. No run has tried that.
- Recording repairs still passes over all chunks in memory, which is the 0.5 s above.
- A night's snapshot of a changed table writes its pages again. Daemons do not fetch them again.
- A segment's list of source files, and its layout, are in the JSON, which every change rewrites.
- A job without a shuffle writes a file for each chunk, and manifests have no pages.
- A driver makes objects for all the chunks of the tables that it plans on: about 200 bytes each.
