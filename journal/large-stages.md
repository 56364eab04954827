# Stages of terabytes

Larkspur's largest stage shuffles 27 TB on 600 nodes. This page says how it gets through one driver and one small node, and what that costs the node's disk.
**No real pool has run it.** The figures come from the real code against simulated nodes, and `tools/larkspur-stage` repeats them.
[The last section](#earlier-the-first-exchange) keeps those of the first exchange, which could not run such a stage.

## What is real, and what is simulated

The stage has 180,000 inputs, which is the planner's choice of chunks, and 680 shares, at r=4 on 300 mirrored pairs. One large node dies during the maps, if there are any,
and another while frames are sent. The heaps and collectors are those of a node with 8 cores and 32 GiB.

| Part | Real | Simulated |
|---|---|---|
| `spark` | A driver in real time: ZooKeeper with the catalog and the accepted checksums, the planning of a query, Spark's schedulers and task serialization, the health checks and the coordinator | 600 executors in the same process, which take 30 to 45 s for a task, run nothing and send no heartbeats. Daemons that agree to everything. There are no sockets to either, no codebook, no reduce stage and no other job |
| `coordinator`, `restart` | The coordinator and the task scheduler | Time, executors and daemons |
| `daemon`, `unbuffered` | The coordinator, and one small node's worker with its tasks' writer and reader. It codes, cancels and verifies every frame, and every byte that its reducer reads is compared | The other 599 nodes, the link (1,400-byte frames, with no loss and no encryption) and the disk. Rows are zeros with a stamp for each piece |

The disk is a model (`DiskModel`) behind a page cache. The cache has the 6 GiB that the executor leaves, less the daemon's buffer, and reads ahead by 128 KB. A seek is a
block that does not follow the one before. Nothing else uses the disk or the cache, and files are not fragmented, so a real disk will do worse in both columns below.

## The daemon's disk

### The problem

The node maps 524 chunks into 78.6 GB, and receives 39.6 GB. Think of its map outputs as a matrix, with a row for each other pair that holds the chunk and a column for each owner.
The group of pairs B and C needs cell (B, C) and cell (C, B). So coding transposes 79 GB on a disk, in whatever order the senders choose. The inbox then lies in the order of
arrival, but a reducer must read it in the order of the chunks.

| | Before: GB | Seeks | In passes: GB | Seeks |
|---|--:|--:|--:|--:|
| Writing map outputs | 78.7 | 678 | 78.7 | 890 |
| Their spill files, as far as they left the cache | 20.7 | 154 | 0 | 0 |
| Reading them to send and to cancel | 80.5 | 305,198 | 78.4 | 32,579 |
| Writing the inbox and its log | 49.2 | 68,856 | 39.6 | 245 |
| Reading it to verify | 39.5 | 222 | 0 | 0 |
| Reading the share once, to reduce or divide it | 54.0 | 178,183 | 39.7 | 9,544 |
| **All** | **322** | **553,291** | **236** | **43,258** |
| Minutes at 150 MB/s, and at 120 seeks a second | 36 | 77 | 26 | 6 |

So the bytes fell by 27% and the seeks by 92%. The first column is today's code without its buffers. It asked for less than the disk moved: 58.7 GB to code, and 39.6 GB each to write and to read the inbox.
The rest is read-ahead and partly written blocks. A disk that moved only what was asked, and no spill, would have gained just 8% in bytes. The mappers wrote 70 GB of spill files and read them again, but here one at a time, so most stayed in the cache.

| | Before | In passes |
|---|--:|--:|
| Live heap, of 8 GB, with the coordinator's and the simulation's own | 419 MB | 4,221 MB |
| The daemon's processor time, with the simulated file system's | 78 s | 79 s |
| Its longest call, in processor time | 7.3 s | 0.3 s |
| The most that one call reads or writes | 39.6 GB | about 1.3 GB |
| Open files | 131 | 129 |

The daemon's longest collection in passes took 0.9 s. Four full ones came while its buffers grew, and none after. The host was busy. A second run in passes had the same counts within 0.1%, 4,339 MB of heap and 70 s.

### The options

Only the last was built. The others were weighed by arithmetic.

| Option | Why not, or why |
|---|---|
| Rounds so small that their map outputs stay in memory | This was our first guess. But a round codes only if it has a part of every batch, and a small node's batches have one to three chunks each. It would need inputs a sixtieth of the size, which is 11 million of them. |
| Never write the map outputs | The same, and P5 wants them on disk. |
| Sort each node's sends by file | Two thirds of the reads are to cancel, and their order is the other senders'. |
| Tiles: cut the pairs into bands, and let each band work with just two others at a time | It would need about 7,000 seeks. But we know no simple rule that keeps every band busy in each step, and idle disks are what we cannot afford. |
| Passes that only warm the page cache | Scans and spills of other jobs flush the cache within a pass. The map outputs would then be read twice, and the inbox could not be sorted. |
| **Passes, in a buffer of the daemon's** | It needs one sum, and nobody lists anything. |

### Passes

For k passes the owners are cut into k **bands**, in the order of their shares. A group goes in the pass whose number is the sum of its members' bands, modulo k. For one map output two of the three
members are fixed, so a pass needs just one band of owners from it, which is one run of the file. To make that so, an owner's shares are now numbered side by side.

1. Each node reads its runs into a buffer: 524 runs of 2.4 MB.
2. It sends and cancels from there, and decodes into the same buffer.
3. It repairs the gaps, hashes the bundles in memory, and writes them in one run, sorted by input.

The inbox is then k sorted runs. A reader prefetches the next 256 MB of its pieces, with one seek for each run. A mapper holds as much before it spills, and this stage's outputs have 150 MB.

A daemon's buffer is an eighth of its node's memory, in two slots. The driver chooses k so that every node's pass fits a slot, which makes 62 here. It runs two passes at a time in the whole pod (`PassQueue`),
so that the disks can read for one while the link carries the other. A node with under 15 GiB has no buffer, and a round under a quarter of a slot uses none. Both work on the files as before, and so does whatever does not fit.

Nothing new is trusted. A reducer still checks every piece that it reads. A pass that is abandoned loses its slot to the next, and its rows are fetched. When a node dies, its partner sends for it from that pass on, and no earlier pass is sent again.
The seeded simulation runs its faults with buffers of all sizes too. It kept every promise on 4,000 seeds of each of its four kinds.

## The driver

With Spark's scheduler it ran 21,700 tasks. The table has every run since the results left the loop. All shared a host of 32 cores with other work.

| The host's load | Longest time without an answer | The most that the loop's own work caused | Old generation, with garbage | A dead node was given up after |
|--:|--:|--:|--:|--:|
| **30** | **733 ms** | **397 ms** | **1,185 MB** | **2.9 and 3.0 s** |
| 80 to 170 | 810 ms or more | 482 ms | 1,171 MB | 3.0 and 3.0 s |
| 130 to 200 | 1,501 ms or more | 538 ms | 1,317 MB | 2.7 and 2.5 s |
| 160 to 200, before results were forgotten | 3,945 ms or more | 480 ms | 1,605 MB | 5.9 s for the first |

So the driver stays under a second on a host that has cores for it, but not by much, and not on one that is overloaded five times. The longest pause of the first run was a full collection, which left 490 MB of its 8 GB live.
The other runs' probe could miss a collection, hence "or more". A node is given up after five missed pings, which take 2.5 s. The loop worked for 22 s in all.

The coordinator alone, in processor time:

| | Inputs | In all | Longest turn | Live heap |
|---|--:|--:|--:|--:|
| A new stage | 180,000 | 10 s | 332 ms | 210 MB |
| The same on the overloaded host | 180,000 | 15 s | 475 ms | 210 MB |
| A driver that takes over when half is sent | 180,000 | 47 s | 589 ms | 223 MB |
| Eight chunks for each batch, which the planner does not choose, on the overloaded host | 360,000 | 28 s | **1,298 ms** | 378 MB |

### What made it deaf

The driver has one thread for its pod, and notices no fault while that is busy.

| Cause | Measured | Remedy |
|---|---|---|
| Each owner's sum of checksums was added up over all inputs | At 115,540 inputs: 175 s of processor time, and a turn of 3.5 s | Take the few inputs that an owner lacks away from the total: 16 s and 1,148 ms |
| A stage's start chose mappers and cut tasks in one turn | 1,405 ms at 180,000 inputs | Work on a stage's inputs goes in slices of 2,048 (`Loop.inSlices`). So do a round's plan, and the acceptance of what an earlier driver left. Balancing the mappers at r=1 runs on another thread |
| Each report was encoded again, only for its length | About a third of the loop's time | The length is worked out. With the slices, 18.9 s became 7.6 |
| Thousands of task results queued ahead of the pings' answers | A wait of up to 1.2 s of the loop's own work. A dead node was given up after 10 s | Results are decoded off the loop, and join its queue one at a time (`Backlog`). The time for which they wait is not held against their nodes |
| Finished tasks kept their reports until the stage ended | 1,256 MB after a full collection | They are forgotten: 500 to 640 MB |

**Wrong guess: that the longest turn is the measure.** In simulated time no turn took much over half a second, and the real driver was still deaf for longer, behind a queue of short turns.
We also first measured with the optimizing compiler, which drivers do not use. Without it the coordinator takes up to twice the time.

## What is left

- **Bytes.** Each of four mappers still writes its map output and reads it once, which is two thirds of the table above. A quarter of what it reads is only needed by its partner, but lies between pieces that it needs itself.
- **Passes have never been timed on real disks.** Whether two at a time keep both the disks and the link busy is unmeasured. Every pass waits for the slowest disk in the pod.
- A node that fails one step stays out of all the round's later passes.
- Two passes at a time serve all of a pod's stages, so a large round delays the large rounds of less urgent jobs.
- The driver was measured with one stage. Twelve such stages at once would share its thread, and lengthen its collections.

## Earlier: the first exchange

This is as it was written then. The driver formed every group, and kept the size of every piece.

### What stood in the way

[The planner](planner.md) found that Larkspur's night could not run. Chunks had at most 48 MB and there was a partition for every 48 MB,
so a stage's pieces numbered the square of its table's size: 55.8 TB of driver heap for the night, and a ceiling near 2 TB of logs.
Reading the code for every count that grows showed more than the planner knew of:

- A daemon kept objects for each piece that it mapped, coded or received.
- Every load gave every batch a chunk, so 100 loaders made 100 times the batches.
- A reader is told of its pieces in one message, and so was a restarted driver of all that a node had. A message has 16 MiB.
  Past that, the driver would have mapped everything again, against P5.

### The options then

| | |
|---|---|
| Sizes for each chunk and *owner*, or only totals | A seal covers each piece's size, and any node may be given any partition after a fault. Both would need new protocol, in the part that carries P3. And the daemons' pieces would stay. Not built |
| Several small chunks as one input | Nothing about loading changes. But repairs and drains move chunks one by one, so an input would lose its common holders, and the catalog stays as long. Not built |
| **Larger chunks, few partitions, and less for each piece** | The protocol stays as it is. Chosen |

### What changed

**Partitions** follow the table up to 2,048, or one for each of the pod's cores if that is more. After that they grow, and their tasks spill.
A sort's narrow ranges stop at the same number. No table under 100 GB gets other partitions, but for those ranges in a pod of over 128 cores.

**Chunks** of a large table have one size, up to 512 MiB, and each load deals them to batches by chance, in proportion. One load can't know
that it is a hundredth of a table, so the size comes from the plan or from `load --chunk-size`. Executors read such chunks in verified windows.
Chance makes units unequal. With Poisson counts of chunks in a group's units, the fitted split sends this much more:

| Chunks in a unit | 2 | 4 | 8 | 16 | 32 |
|---|---:|---:|---:|---:|---:|
| Groups of 3 | 12% | 5% | **1%** | 1% | 0% |
| Groups of 4 | 33% | 16% | 7% | **2%** | 0% |
| Groups of 5 | 49% | 29% | 16% | 6% | **2%** |

The planner takes the bold ones. `LargeTablesTest`, with 100 loads on 45 unequal nodes, lost 1.2% at r=2 and 0.6% on a grid at r=4.

**Each piece costs less.** The driver keeps only the bits by which an output's sizes differ: 2 bytes in place of 8, in the runs below.
A daemon's pieces are arrays. Its live heap, with 2,720 partitions of which an owner has 16:

| Bytes | Before | After |
|---|---:|---:|
| A piece of a map output | 84 | 32 |
| A bundle in a unit | 1,881 | 671 |
| A bundle in the inbox | 2,206 | 852 |

A survey is answered in pages, and the driver remembers a bit for each bundle that it finds.

### The driver, against nodes that agree to everything

`LargeStageTest.everyPartitionOfAWideStageIsSealedWithItsOwnSizes`, with `-Dcarpool.large.nodes`, `.r`, `.inputs` and `.partitions`. The heap is the
most that was live at full collections forced every 1.5 s, whose time is left out. The host's load was about 55, on 32 cores. Each ran once.

| Nodes | r | Chunks | Partitions | Heap | The planner's | Seconds on one thread |
|---:|---:|---:|---:|---:|---:|---:|
| 37 | 4 | 51,000 | 2,040 | 475 MB | 843 MB | 62 |
| 75 | 2 | 51,000 | 1,360 | 404 MB | 584 MB | 42 |
| 75 | 3 | 100,000 | 1,360 | 1,104 MB | 1,843 MB | 130 |
| 150 | 2 | 89,400 | 2,720 | 1,299 MB | 1,920 MB | 188 |

The planner's figures include a guess of 2 kB a chunk for Spark's side of the driver, which this test does not run.

We had taken memory for the only trouble. The last row first took 407 s, and r=3 with 200,000 chunks was stopped unfinished:
groups were found by the hash of their list of members, which is the same for thousands of them. Sizes were also packed a bit at a time,
and seals read them across the grain.

### Real pools, forced

All had 30M rows, and `Limits` edited for the run. In the first two, every output was byte-identical to the reference's, and had DuckDB's rows.

| | |
|---|---|
| Partitions larger than memory | Five nodes with one core and a 512 MiB heap, five partitions, chunks of 200 MB, r=2. Ten jobs, with joins, windows, aggregates and a sort. They spilled |
| Many partitions an owner | 0,5,0 with 2,040 partitions and 597 chunks of 1 MB, r=4. Jobs 4 and 24 sent 1.14 and 1.08 times their computed loads |
| Both counts as at scale, with faults | 2,040 partitions and planned chunks of 100 MB, r=2. Jobs 5 and 24 gave the same files again with one chunk damaged and one node killed. Job 24's small blocks made its shuffle 25% larger than with five partitions |

The simulation kept its promises on 12,000 seeds, and on 3,000 with pages so small that surveys took many.

### What was left

A pod of 600 nodes was out of reach, and that cost the 60 TB night 30% at 100 Gbit/s. Its 179,700 batches and 36 million groups were
too many for one driver, whatever the pieces took. [Mirrored pairs](mirrored-pairs.md) and [rounds](shuffle-rounds.md) have since removed that limit.
