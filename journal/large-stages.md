# Stages of terabytes

## The problem

[The planner](planner.md) found that Larkspur's night could not run. Chunks had at most 48 MB and there was a partition for every 48 MB,
so a stage's pieces numbered the square of its table's size: 55.8 TB of driver heap for the night, and a ceiling near 2 TB of logs.
Reading the code for every count that grows showed more than the planner knew of:

- A daemon kept objects for each piece that it mapped, coded or received.
- Every load gave every batch a chunk, so 100 loaders made 100 times the batches.
- A reader is told of its pieces in one message, and so was a restarted driver of all that a node had. A message has 16 MiB.
  Past that, the driver would have mapped everything again, against P5.

## The options

| | |
|---|---|
| Sizes for each chunk and *owner*, or only totals | A seal covers each piece's size, and any node may be given any partition after a fault. Both would need new protocol, in the part that carries P3. And the daemons' pieces would stay. Not built |
| Several small chunks as one input | Nothing about loading changes. But repairs and drains move chunks one by one, so an input would lose its common holders, and the catalog stays as long. Not built |
| **Larger chunks, few partitions, and less for each piece** | The protocol stays as it is. Chosen |

## What changed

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

## The driver, against nodes that agree to everything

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

## Real pools, forced

All had 30M rows, and `Limits` edited for the run. In the first two, every output was byte-identical to the reference's, and had DuckDB's rows.

| | |
|---|---|
| Partitions larger than memory | Five nodes with one core and a 512 MiB heap, five partitions, chunks of 200 MB, r=2. Ten jobs, with joins, windows, aggregates and a sort. They spilled |
| Many partitions an owner | 0,5,0 with 2,040 partitions and 597 chunks of 1 MB, r=4. Jobs 4 and 24 sent 1.14 and 1.08 times their computed loads |
| Both counts as at scale, with faults | 2,040 partitions and planned chunks of 100 MB, r=2. Jobs 5 and 24 gave the same files again with one chunk damaged and one node killed. Job 24's small blocks made its shuffle 25% larger than with five partitions |

The simulation kept its promises on 12,000 seeds, and on 3,000 with pages so small that surveys took many.

## What is left

A pod of 600 nodes is still out of reach, and that costs the 60 TB night 30% at 100 Gbit/s. Its 179,700 batches and 36 million groups are
too many for one driver, whatever the pieces take. [The projection](../docs/larkspur.md#what-is-unproven) lists what no run has tried.
