# Users' own Spark programs

## The problem

A pod's driver plans a SQL job whole, and orders its stages itself ([running-on-spark.md](running-on-spark.md)). A PySpark script or a jar
has no plan until it runs. It mixes DataFrames with RDDs (`createDataFrame` of a list is an RDD, and Spark's word count is nothing
else), and it may loop, exit or exhaust its memory.

## The options

Only the last was built, so there are no figures for the others.

| | For | Against |
|---|---|---|
| Run it inside the driver | No new process | One `System.exit` or large `collect` ends every job of the pod |
| A Spark driver and executors for each program | Stock isolation | An executor on every node for each job, and two drivers on one exchange |
| A process of its own, which submits each plan as a job | Shares scans with SQL jobs | No RDDs. The driver would load the user's classes to plan and compile. |
| **A process of its own, which ships finished stages as bytes** | One path for DataFrames, RDDs and Connect. The driver opens none of it. | A JVM's start for each job. No sharing with other jobs. |

## How it works

The program's process (`spark.app`) has a local Spark context. A plug-in replaces that context's DAG scheduler, so every action arrives
at `Actions.run` with an RDD. A query's RDD is the last stage of the same `StageCutter` that cuts SQL jobs, and its leaves name chunks and
earlier stages' partitions. An RDD's own shuffle becomes a stage whose rows are batches of serialised records. `Shipper` walks the lineage
and sends each stage, with what each input reads, down a pipe. The host (`spark.shipped`) wraps it as a `Stage`, which the driver runs
like any other, and so does the reference.

- **Spark's serialised form is the interface**, because every operator already supports it. Four things in it belong to the program's own
  context and are swapped on the way: broadcasts, cached blocks, shuffle handles and accumulators.
- **A stage's id is a digest of those bytes**, without expression ids and call sites. It can miss a reuse, but covers all that a task sees.
- **Accumulators.** Each input gets a fresh copy of the code, and reports its copies' values. The host passes on the first report for each
  input. Those values are also kept with the map output, for a restart ([program-reuse.md](program-reuse.md)).
- **Writes.** A restart would repeat the program's writes. [restarting-programs.md](restarting-programs.md) says when it is allowed.
- **Caches.** A cached frame or RDD is one more stage, whose partition p is input p. Spark's own blocks were no option: they are neither
  verified nor pinned to one version of a random row. Later tasks get a reader of that stage in its place (`CachedFrames`, `CachedRDD`).
- **Large values** never sit whole in the driver, which other jobs share. Results are read from it in stretches of 32 MB, and a large
  broadcast goes through it, stretch by stretch, into the nodes' stores.
- **Python workers.** Spark keeps a daemon for each environment, and workers cache modules and broadcasts. Each program has its own
  `PYTHONPATH`, and so its own daemon, which ends when idle.
- **Connect** is one more program. Its Python client sends a token without TLS only to `localhost`, so `carpool connect` is a tunnel.
  Nodes keep garbage, and drains wait, for every unfinished job, which a server is for days. So it is not counted among those, keeps no
  output, and takes a lease for each query. The server's jar is 14 MB and is not on the daemons' class path.

## What was measured

On 4 nodes of a busy host, with 500,000 words and r=2, Spark's `sort.py` shuffled 356 kB where 700 kB would have gone uncoded. Its
`wordcount.py` shuffled 186 kB against 253 kB; most likely its few chunks could not fill the groups. They took 19 and 16 s, cold.

On a pod of 5 nodes, a window over 1M rows with a Python UDF shuffled 0.64 MB at r=4, against 9.4 MB uncoded. So few nodes flatter
it: each holds four fifths of the table.

A script of 22 uses of the API (UDFs, pandas UDFs, joins, windows, subqueries, RDD joins, writes, tables) printed what stock Spark
printed, but for `localCheckpoint`, and `listTables`, which were then mended.

A second script, of 32 uses that Hive and notebook users have (caches, `observe`, DDL, partitions, pandas and table functions), differed from
stock Spark in 17. Five still do: four statements that are refused, and the last digit of a standard deviation.

## What went wrong

- `collect` compresses rows with the executor's codec and opens them with the program's. The pool used zstd and the program lz4.
- `spark.catalog.listTables()` looks in Spark's own catalog if the namespace is called `default`, whatever the current catalog is.
- A restarted script reused no RDD shuffle, as the test that kills the driver showed. A pickled function names its file, which each
  attempt unpacks in another folder, PySpark's partitioner holds a memory address, and `df.rdd` holds the application's
  ports. All are now kept out of the digest.
- A view went on reading its table as it had been, after the program's own `INSERT`.
- Once a dropped table could be freed under an open Connect server, one query of an old view of it ended everyone's sessions.
- A notebook waited on its connection to a paused node, which never ends. `carpool connect` now hangs up when the server moves or is silent.
- A table function with `PARTITION BY` fails on an empty partition. Stock Spark hides that by merging partitions adaptively.
- Found by reading: Spark files a Python broadcast on the executor's disk under its number, so two programs would have swapped values.
