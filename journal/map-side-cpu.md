# The CPU of maps, compilers and daemons

## The problem

The operators had each become faster, but a fresh pool's first night (30 million rows, 15 nodes) still took 2,297 CPU seconds. The aim was 1,600.
**The changes on this page save about 7% of the executors' time, and so come nowhere near that by themselves.** No full-size night was timed with them alone.

| Activity, in a profile of that night | CPU seconds | Of which |
|---|--:|---|
| Tasks that write a shuffle | 647 | Encoding 175, routing 59, aggregates' tables 50 |
| Last stages | 407 | |
| Making sorted runs | 101 | |
| Sampling, and opening inputs | 60 | |
| Executors' JIT | 285 | C2 224 |
| Janino, and setting tasks up | 44 | |
| Executors' GC | 52 | |
| Executors' other threads | 71 | Calls 37 |
| Daemons | 315 | JIT 103 |
| Driver | 39 | |
| Outside the profile | 275 | Not broken down |

The profile is flat: no method has over 2%.

## How it was measured

The host had four times as many runnable threads as cores, so variants had to run at the same moment. Each node of one pool got its own flags and classes.
That works because no change alters a map's bytes, and it checks this too, since old and new nodes cancel each other's pieces. The pool had four mid nodes
and 10 million rows at r=3, which gives a node about its share of the full night. Processes were started afresh for each run, and the variants changed nodes.
**Take differences under 3% for noise.**

## Executors' compilers

A compilation log showed that **compiling the generated classes cost more than running the result**: 12.6 s of C2, for code that then ran for 9.3 s.
C2 begins after 5,000 calls, and many stages give an executor too few rows to repay it. Generated loops also spent 3.6 s in the interpreter, which they
leave only after 60,000 rounds.

An executor's CPU seconds, with C2's in brackets. Each figure is one node in one run.

| | The night | 34 queries of TPC-DS, scale 1 |
|---|---|---|
| Before | 111.1 (18.4), 105.8 (16.3), 105.4 (16.6), 107.0 (17.8) | 102.8 (19.6), 105.9 (19.7) |
| C2 after 100,000 calls, and loops compiled after 4,000 rounds | 106.5 (11.6) | |
| **The same, with the changes to maps below** | **98.6 (9.6), 97.4 (10.9)** | **97.7 (9.2)** |
| That, but after 40,000 calls | 97.6 (12.3) | |
| That, but libraries and our own classes after 25,000 | 100.1 (11.8) | |
| That, with fewer loop optimisations and AVX2, on the driver's node | 101.4 (8.8) | |
| That, with no C2 for Netty, streams and Spark's core | | 95.5 (9.0) |
| The changes to maps, and only generated classes 16 times later | 103.7 (14.4) | |

We expected all of C2's saving, but 2 to 3 s of it go back into profiling code, which now runs for longer. A long stage still reaches C2, a little later.
In one process, turning off uncommon traps saved 4 s of C2 and cost 5 s in tasks, and `AlwaysTenure` took GC from 3.8 s to 3.2.

## Daemons' compilers

The same, for daemons that also ran ZooKeeper.

| | The night | TPC-DS |
|---|---|---|
| Before | 20.6 (4.1), 19.4 (3.7), 19.6 (3.4) | 15.2 (2.5) |
| **Less inlining** | **19.4 (1.5), 18.1 (1.7)** | **14.9 (1.3)** |
| That, and C2 after 100,000 calls | 18.9 (0.3) | |
| That, and C1 four times as early | 15.4 (1.7) | 16.0 (1.3) |
| C2 only for ciphers, hashes and XOR | 19.6 (0.9) | |

We had hoped for a quarter of a daemon's time. Most of what C2 no longer takes is lost in slower code. Less inlining gains about 5%, and unlike the last row it leaves
a long night's frames to C2.

## Maps

1. **Rows are routed by their columns, at the flush** (`HashRouter`, `RangeRouter`), if the keys are plain integers, times, narrow decimals or strings.
   No class is generated for the route, and neither `pmod` nor the search among bounds takes a branch. Other keys go through Spark's code, row by row.
   A scan with no operator over it hands over whole batches.
2. **Blocks are encoded field by field,** so a field stays in the cache from being moved until its last block is written. Long values and codebooks still go block by block.
3. **Integers are cut into planes eight at a time** (`BytePlanes`), and null flags are expanded eight at a time.
4. **An aggregate's arguments get `UtcArithmetic`,** and its table no longer loads a group ahead whose hash differs.
5. **An input takes one call to the daemon, and not four.** The other three asked for the node's folders. Those are now asked for once a task, and every 500 ms.
6. **Map outputs are written in aligned pieces of 256 KB** (`AlignedOutput`). On ext4, writing and deleting files of 1.5 MB took 0.79 and 0.86 CPU seconds for each GB
   in pieces of 50,001 bytes, 0.55 in pieces of 64 KB, and 0.40 and 0.43 in pieces of 256 KB.

Changes 1 to 4 were timed only together. One chunk of 100,000 rows was mapped into 34 partitions, warm, from reading its file to hashing its pieces. Figures are cycles
for each row at 2.6 GHz: the median and (the worst) of three alternating JVMs. All gave the same digests.

| Map | Before | After | Of before | DuckDB |
|---|--:|--:|--:|--:|
| Two columns, filtered (job 05) | 499 (536) | 346 (380) | 0.69 | 478 |
| Job 13 | 369 (395) | 229 (234) | 0.62 | |
| Three keys (job 21) | 541 (564) | 351 (359) | 0.65 | |
| A partial aggregate that hardly shrinks (job 10) | 738 (793) | 546 (619) | 0.74 | 543 |
| Twelve columns, by range (job 24) | 1,295 (1,482) | 954 (1,113) | 0.74 | 1,737 |
| The log by shipment (job 25) | 894 (978) | 816 (853) | 0.91 | |
| Shipments (job 25) | 699 (827) | 528 (681) | 0.75 | |

DuckDB 2.0.1 ran on one thread, from Parquet to Parquet at zstd 1, and partitioned nothing. In the first row it had a third column, and in the first and fifth it also wrote each
row's partition. Moving the twelve columns once at 10 GB/s would take about 30 cycles. Of a warm map, zstd takes a fifth.

## What is left

The warm-up, filtered maps and aligned Parquet files were [taken up later](fewer-compilations.md).

- **The warm-up runs out of time on the 15 nodes.** By arithmetic its rows need most of its 10 s on a link of 294 Mbit/s. Fewer rows, mapped several times and dropped, would spare the link. Not built.
- Tasks allocate about 45 GB for 3 million rows. The largest parts are sorts' pages, strings' views and the copies made in reading runs.
- A filtered map still passes each row through Spark's iterator. We estimate 10 s of the night for that.
- A shared scan's `if (wanted) column else null` is still computed. On the night it concerns a small table.
- Parquet files, runs and inboxes are not written through `AlignedOutput`.
- Nested types and long strings were not timed.
