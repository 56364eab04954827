# How we sit on Spark

## The problem

Spark must run one map on r chosen nodes, run a reducer where its rows are, and get over a dead or paused node in seconds. Its own
scheduler does none of these. The design's prototype got there with a real `ShuffleDependency`, fake map statuses, locality waits,
`FetchFailed`, and edits to `pendingTasks` (its figures, not reproduced: a kill during the reduce hung unless tasks were moved by hand,
and a pause cost 3 to 18 s).

## The options

| | For | Against |
|---|---|---|
| Spark's DAG scheduler recovers, as in the prototype | Works under any action, such as `collect()` | Two owners of the truth about map outputs. Reuse, sharing and replicas all have to be disguised from it. It can't be simulated. |
| **We order the stages; each is a plain Spark job of pinned tasks** | One retry loop (`Dispatch`), free of Spark, which the simulation runs | Only whole queries run. Programs need [a way to hand us their stages](applications.md). |

Only the second was built. This departs from the design, where Spark does the retries. Spark still parses, plans, generates code, manages
memory and spills, and runs every task. Nothing of it is patched.

## What follows from it

- **No master and no workers.** An `ExternalClusterManager` takes any executor that registers, and each daemon starts its own. That
  is two kinds of process fewer to keep alive. All that needs Spark's internals is in two files.
- **A task runs once, on its node, or not at all.** Its failure comes back as a value that says who is to blame.
- **A suspected node is not removed from Spark.** Its tasks are just no longer awaited, so it rejoins by answering a ping.
- **Each input gets a task context of its own**, so that chunks can be packed into tasks differently on every holder.
- **Broadcasts and subqueries are stages too.** A broadcast travels as columnar blocks and each executor builds the hash table. The
  threshold is 2 MB, not 10: a broadcast crosses the link fifteen times on the default pod, and a coded shuffle a quarter of a time.

On the first version's night (10M rows, r=4, 1 Gbit/s) the kernel counted 1,548 MB. Shuffles were 634 MB and output copies 801 MB. The
other 113 MB (7%) are task launches and results, each stage's code, broadcasts, ZooKeeper and pings. We did not split them further.

## What went wrong

- Executor ids must be ints, and the application id must be known before an executor has met the driver, or no block can be fetched.
  That second mistake showed that a node which fails everything burnt through its retries in seconds, with 5,000 Spark jobs.
- Some operators run Spark jobs of their own: limits, top-k, and nested-loop joins that keep their broadcast side. We thought of the
  first two. `SqlTest` found the third. All are now spelled out as stages, and so is [`WITH RECURSIVE`](recursion.md).
- Hash tables were cached by their rows alone, so on the driver two joins on different keys of one small table would have shared one.
  Found by reading, before any run showed it.
