# The sweep: jobs read a partition together

## The problem

In Larkspur's projected night the disks move 2,069 TB for 54 TB of tables, and 18 jobs each read the largest shuffle for themselves. Cores went to jobs in order of priority, so the first job read all of a node's partitions,
and then the second did. A node's partitions are many times its page cache, so none was still there.

## The design

**The order.** A node goes round its partitions, and starts every job's task for one before any for the next (`Sweep`, `PinnedTasks`). A job declines a core while another of its sweep has a task for a sooner partition.
Nothing else changes: the tasks are the same, on the same nodes, and fail, move and are copied as before.

**The memory.** The first task leaves the pages that it reads in the executor (`RunPages`), and the others take them from there. Pages are raw bytes of the file, so every task still checks every record, and a damaged file's pages are dropped with it.
They take at most three quarters of what Spark's tasks and blocks leave of its memory, which is looked at for each page and twice a second. They are soft references too, for a task that grows faster than that. A file that has been closed for ten seconds is dropped.

**When.** Only a shuffle of over a quarter of the pod's page cache is swept (`Sweeps`). That is the cache that the pool file implies, or less if the driver's machine has less memory available.
In a sweep all jobs end together, so their later stages reach the link together. [The night's order](night-order.md) gained 8% by avoiding that, and where everything is cached a sweep has nothing to set against it.
Jobs of different user priorities are in different sweeps, so an urgent job never waits for a casual one. Tasks in a program's own executors are in none, since they share no heap.

| Option | Why not |
|---|---|
| The order alone, with the page cache as the memory | In a simulation of Larkspur's nodes, eight reads became 1.4 to 1.6 with the whole cache, and 2.2 to 3.2 with half. The executor's heap is twice the cache, and merges leave most of it unused |
| One task that runs all jobs on a partition | One job's failure, spill or slowness would be everyone's, and retries and replica writers go by job |
| A late job catches up before the others go on | The same reads for two jobs, but each newcomer stops all who are under way. Going round, every job ends within one turn |
| Blocks in Spark's storage memory | Tasks cannot take back the first half of it, and pages would push broadcasts out |
| Dropping the least recently used page | A partition that does not fit would lose each page just before the next task wants it. Open files keep their first pages instead, and the rest is read by each task |
| Decoded columns in memory | They take eight times the room, and would have to be trusted |

**Starting together.** On a wide pod a node has about as many partitions as cores. The job that is bound first would begin them all, and every one would be read twice.
So a sweep waits until all the jobs that were planned to read it have come, for at most 2% of its least possible time, between one and ten seconds. Other stages use the cores meanwhile.

**A wrong first guess.** Spark asks each job once for each batch of free cores. At first a job that declined asked for another batch only if the job whose turn it was had been passed already. `SweepTest` found a core left idle:
a job had declined in favour of a later one, whose task then turned out to be withdrawn. Now whoever takes a task and leaves a core free asks again.

## Measured

`carpool report --json` has `run_bytes`, which tasks took, and `run_file_bytes`, which they read from files. The second is an upper bound on what the disks gave, so it can be measured without starving a machine of memory.
`-Dcarpool.sweep.min.bytes=0` in `CARPOOL_DRIVER_OPTS` sweeps every shuffle.

| Over 4M scans, after `prepare`, in one run each | Runs on the disks | Tasks took | From files |
|---|--:|--:|--:|
| Jobs 01, 02, 03, 19, 20 and 30 on two nodes of two cores, in 16 partitions | 86 MB | 236 MB | 86 MB |
| Jobs 01, 02, 03, 19, 20, 25 and 26 on three mirrored pairs, where both partners write outputs | not noted | 370 MB | 182 MB |

Without the sweep the last two columns are equal. The machine had memory to spare, so no time was gained or measured, and the kernel's own counts under `benchmarks/bin/scarce-cache` have not been taken.

## In the planner

A job's first read of a large shuffle's runs is served from memory as far as the executors can hold the partitions that are open (`PodCosts.sweptShare`). No constant was fitted: the sizes are the engine's own (`Limits`).
It errs long twice. Each sweep is charged all columns, and has at most the twelve jobs that the planner lets run at once, so Larkspur's 18 readers take two. Second writers have sweeps of their own.

| Larkspur, with a node lost | Reducers' reads from the disks | Cold night | Next night |
|---|--:|--:|--:|
| Without the sweep | 530 TB | 4.2 h | 2.2 h |
| With it | 300 TB | 4.0 h | 1.9 h |

The goal for the cold night was 3.7 hours. The link alone is busy for 2.5 of them, and the disks for 2.6, of which map outputs, inboxes and the making of runs are over half. The sweep touches none of those.

## Not done

- Stages that scan the same chunk are not swept, and later stages have neither codebooks nor a single inbox.
- A job that is admitted late, for want of disk or of the driver's heap, reads the runs a second time.
- Another job's stage whose priority lies between those of a sweep's jobs can run ahead of the more urgent of them.
