# Sorted runs: an owner sorts a shuffle once, for all its readers

## The problem

At Larkspur's sizes the disks alone needed 5.5 hours of a four-hour night ([planner-disks.md](planner-disks.md)). A shuffled row was written as a map output, as an inbox and as a divided share.
Then each job sorted it again, and spilled it again: 16 jobs read the log by shipment.

## The design

The exchange is unchanged. The first reducers of a share read its verified pieces once, a range at a time, sort each range in memory and write it as a **run** (`Division`). Every reducer then merges its partition's runs
(`RunMerge`), and tells Spark that its rows are in order of the key. The sort above it finishes each key's few rows, and never holds more than a few pages, unless one key is huge.

**Sort stably, and by the key alone.** Then the rows of one key reach a reader in the order of their chunks, as before. Where the runs were cut depends on memory and on timing, but the merge gives ties to the earlier run, so its result does not.
A sort by more columns would save each job a little more, but the jobs that share a shuffle want different ones, and one job's output would then depend on which others ran.

**A reader must be unable to tell** (`RunOrder`). That holds if the first thing that sees the order of its rows is a stable sort by all the key's columns, or an aggregate that ignores order.
`SELECT /*+ REPARTITION(k) */` can tell, and so can a sum of doubles without a key. An operator that the rule does not know counts as one that can tell. Such a reader gets unsorted runs, or the pieces.

**A file for each partition and slice, with each run's columns end to end.** A reader seeks to its own columns. Each block of each column has a checksum that was taken in memory, and the index has one that covers the file's name.

| Option | Why not |
|---|---|
| A file for each column, as divided shares had | With a run for each range, a reader of 12 columns and 150 runs would need 1,800 files, or as many places in 12 |
| Sorting in the mappers | A piece has a few thousand rows, so a reducer would merge 100,000 of them. Every holder would also do the sort, r times over |
| A stage of its own that makes the runs | It is one more barrier, and needs its own placement and retries. A reducer that makes what it lacks needs neither, on whichever node it runs |
| Journalling each run's digest | The file verifies itself against a name that the driver gives the task, and a lost run is made again. So ZooKeeper holds nothing |

Making runs only saves work. If the disk has no room, or there are more runs than a merge has memory for, the task sorts the pieces with the ordinary sort, and gets the same rows.

## Should a small shuffle skip the disk?

Yes. The first guess was that four jobs which share a shuffle would pay for its runs, even in memory. They do not, since the columnar sort is cheap beside encoding.
These are the reducers' processor seconds for window jobs over the benchmark's 3M scans, in one JVM on a busy host, alternating. Each cell has all its runs but a first one, which warmed the JVM.

| Jobs | Partitions | Each sorts the pieces | Through runs |
|--:|--:|--:|--:|
| 1 | 2 | 1.12, 1.01 | 1.54, 1.45 |
| 2 | 2 | 1.25, 1.26 | 2.57, 2.73 |
| 4 | 2 | 2.70, 2.69 | 4.57, 5.01 |
| 6 | 2 | 4.32, 3.71, 4.53 | 6.57, 5.62, 6.01 |
| 6 | 16 | 4.17, 3.64 | 6.04, 6.08 |
| 6 | 128 | 7.56, 6.66 | 10.16, 10.00 |

So making runs costs 0.15 to 0.6 microseconds a row, by its columns, and a reader gains nothing while its partition fits in memory. `SortRule` therefore asks for runs only where the largest partition would spill.
A shuffle that is [kept](kept-runs.md) always pays that price, on its first night.

## Admitting jobs by their bytes

Twelve jobs used to start whatever their shuffles needed. Now a job also waits while the shuffles that it would start, at r + 2 copies of each row, do not fit beside those under way (`DiskAdmission`).
Jobs that only read a shuffle that has begun pass it, which is what frees the room. The sizes are guesses from the plan, good to a factor of ten for a stage that filters or aggregates, so a night is never refused on them.
The limit of twelve remains, since nothing measures a job's memory before it runs.

## Not measured

The disks' bytes with memory as scarce as Larkspur's. `benchmarks/bin/disk-check` counts them, but the planner's figures beside them still have each job spill its sort by the key.
