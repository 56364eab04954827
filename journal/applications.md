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

## How a program's files are read

`spark.table` and `spark.sql` see the pool's tables, [as they were when the night was submitted](../docs/nights.md#which-rows-a-night-reads). `spark.read` of Parquet, ORC, CSV, JSON or text first loads the files as a table, with
all columns, of the `key=value` folders that the query's filter leaves. So only the driver's node must reach them, and the first shuffle is
coded. The table (`_files_…`) stays until a run of the job no longer needs it, or in a notebook until the files have changed and no query can read it. It is used again only for files with the same names and contents, so every run reads
them once to compare, and every action looks whether they have changed. CSV or JSON with a `TIMESTAMP` column and no `timestampFormat` is loaded again by each run that does not resume an interrupted one, and by a notebook in each quarter of an hour in which it is read.
That is because Spark gives today's date to a text such as `08:30` or `08:30+05:00`. For data that several jobs read, `carpool load` it once.

A query with a sample, random numbers or row ids, and one that fills a cache, reads a copy that is cut by files, so that each such query on a frame has a row in the same partition.

As in Spark with its default of adaptive execution, a shuffle under `df.rdd` reads the files as they were when `.rdd` was taken, and not at the RDD's first action.

`sc.textFile` and `wholeTextFiles` are loaded too, with the partitions and lines that Spark gives them. A partition is coded whole, so the
gain needs many: several for each core. A script that names no `minPartitions` gets one for each 4 MB, up to 12 for each shuffle
partition. In a jar, name it. A gzip file is always one partition.

In these cases every node reads for itself, and that stage is not coded. The report says so. A node that cannot see the files fails, even with `ignoreMissingFiles`.

- Data sources other than Spark's own readers of those five formats, such as JDBC, Delta Lake or a streaming query's output, and RDDs of other Hadoop formats.
- `_metadata`. `input_file_name()` is loaded, and so are `input_file_block_start()` and `input_file_block_length()`, which describe the slices that Carpool read.
- Malformed records in JSON, or in CSV that is read with `DROPMALFORMED`, and either format with a column for them: Spark's rows then depend on the columns used.
- Files that are gone or have another size since their DataFrame was made, or that have changed since an action on that very DataFrame.
- An RDD of over 50,000 partitions of text, a cache or a query with `input_file_name()`, a sample, random numbers or row ids on over 50,000 files, and `wholeTextFiles` of a file over 32 MB.

## What a cache keeps

`cache()`, `persist()`, `CACHE TABLE`, `localCheckpoint()` and `checkpoint()` keep the rows on the nodes' disks, verified like a shuffle's and
at any storage level. Each partition is computed by the first action that reads it, from the files as they were at the first such action. As in Spark with adaptive execution,
a DataFrame's partitions are all computed at once if it, or the query that reads it, has a shuffle, a join or a subquery. If a node takes some with it they are made again, and if
they then come out differently the program fails, or starts afresh if it is [restartable](../docs/python.md#when-a-program-is-started-again).

At a level that keeps objects, as `cache()` does, an RDD's objects keep all their fields, `transient` ones too, and need not be serialisable. One that holds
a thread, an open file or another of the JDK's objects that cannot be copied is refused, unless its class makes that again: in a `@transient lazy val`,
in a `transient` field that it sets when it finds it null, or in `readObject`. Otherwise keep it in a static field, or use a level such as `MEMORY_ONLY_SER`.

A reference to a constant stays one, so `==` works. A constant is what a `static final` field or a Scala `object`'s `val` holds, directly or in final fields, arrays without nulls, and immutable lists and maps.
If the node that reads the cache has that constant in another state, as when tasks change it, the job fails and names it. One that has its own `equals`, or is small and has only final fields, is then copied instead.
Any other object comes back as a copy, so a change to it does not reach the cache. Make new objects with `map`, and compare them with `equals`.

Only one node has each cached row, so a shuffle that reads them is not coded. For that reason a frame that just selects columns of one of
the pool's tables, and filters it by plain comparisons, is not kept but read from the table again.

As in Spark, a cached frame is computed once more after the program has written to a table that it reads, or in a notebook after anyone has.

## A program's reference

`carpool reference` runs a complete program too. It
leaves out [the writes that Carpool can see](../docs/python.md#which-writes-carpool-can-see), and confines the rest: the program gets a private copy, in memory, of each file that it
changes, and can connect only to the pool. That takes Linux 6.6 or later with user namespaces, and iproute2. Where those are missing, or if the program must read from HDFS or a
database, or change a file that Linux will not copy because it or a folder above it is another user's, give `--run-code`. It then repeats every write and deletion that Carpool cannot see.

At each step the reference sees the tables, and the files of `spark.read`, as the job saw them, even if the program goes on to change them. It fails, and says so, if the
program reads rows that a table had before the job and that are gone now, as after a table was rewritten from itself. It exits with 1 if its part files differ from the job's, as they
may if the program is not deterministic, reads changed files in another way, or has made many hundreds of changes to one table.

## Where a program can tell the pool from a cluster

- `--files`, `--py-files` and `--jars` are one option. What it ships can be imported, and is in the working folder of functions,
  where `SparkFiles.get` finds it. A jar's functions also find it on their class path, but their native code needs its absolute path. The same goes for what
  the program adds with `addFile`, `addArchive`, `addPyFile` or `ADD JAR`, and a notebook's session with `addArtifacts`.
- Results, broadcasts and shuffles use your `spark.serializer`, and a jar's tasks find your settings in `SparkEnv.get.conf`.
- Python's time zone is the session's, in the script and in its functions, whatever the machines' own is. That is UTC unless you set
  `spark.sql.session.timeZone`. A script that sets `TZ` itself has that zone instead, and so do its functions. A named zone needs the `tzdata` package on every node. Python's locale is `C.UTF-8`.

- Delta Lake's `optimizeWrite` makes no fewer files.

- Spark's adaptive execution is off, and Carpool [splits hot keys](../docs/sql.md#a-join-with-a-hot-key) and [plans by the rows](../docs/sql.md#plans-that-follow-the-rows) by itself. A script's `enableHiveSupport()` gives it the pool's tables, unless the job [names a Hive metastore](../docs/lake.md). `countApprox` and its kin wait for the exact result.
- A master or executor settings in the program's code have no effect, and `run` [says so](../docs/spark-settings.md). `sc.master` is `local[4]`, although the tasks run on the pool.
- Listeners and the status tracker hear of an action's stages and tasks when it ends. The stages are the pool's, and a shuffle that an earlier query has left does not run again.
- Inputs under 1 MB share a task, so heavy work on `parallelize` uses one core of each node. The last tasks of an action that run your code are never shared.
- A key of your own class must hash alike in every process, as on any cluster. Here enums do, and so does `None` in a dataclass, a frozenset or a `__hash__` that returns `hash()` of its fields.
  A job fails if it finds a key in the wrong partition, as happens when a `hashCode` uses that of a `Class`. With very few keys it may not notice. `spark.python.worker.memory` shapes the order of Python's results; a node's memory does not.
- Each program takes a JVM with a heap of `spark.driver.memory` (1 GB). Four run on the driver's node, beyond its planned memory, and more if its machine has memory that no node claims. More run on the pod's other nodes, in the
  memory that those leave to the page cache, and the rest wait, by priority. Only an SQL script or a restartable program goes to another machine than the driver's. A pod runs twelve jobs at once.
- The JVM of a finished SQL script waits ten minutes for the next job with the same settings, jars and working folder. A driver also keeps one JVM ready for a job that has no jars,
  Hadoop settings or static settings of its own, unless `CARPOOL_WARM_UP=0`.

As under `spark-submit`, a program lasts until `main` has returned and its threads have ended, apart from daemon threads. Any process that
it has started and left running is then killed.

`cancelJobGroup`, `cancelJobsWithTag`, `cancelAllJobs`, `interruptTag` and a notebook's interrupt end an action, and stop those of its stages that no other running action waits for.
So does `cancel()` on the future of `countAsync` and its kin. `SparkContext.submitJob` returns only when its job has ended, so cancel that by its group from another thread.

Everyone shares one server, which runs as the job
`connect` and ends 15 seconds after the last `carpool connect`. Its options are those of whoever started it, and others are refused. Each session has its own artifacts, which prevail over files of the same names from `--files`. If its node fails, your
queries fail: call `spark.stop()`, and make a new session at the same address. Keep a reference to the old one, since
PySpark 4.1 can deadlock when it is garbage. A write that failed so may or may not have been saved. It can stay open for days: only a query that is running holds up a `drain`, or the freeing of
a dropped table's space. Its queries' shuffles are deleted once the server has been idle for a few seconds.
