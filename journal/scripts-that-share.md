# Scripts that share their shuffles

**The problem.** A script on a lake is planned in a process of its own, which shipped each stage to the driver as compiled code. Such a stage is named by its bytes and its job, so no two jobs ever had the same.
The driver could not look inside it either, so it had no kept runs, no codebook and no sampling run. Forty queries that share most of their shuffles as SQL jobs shared none once each was wrapped in `INSERT OVERWRITE`.

## Who builds a stage

| Option | Outcome |
|---|---|
| The driver plans the script's query from its text | It would need the script's views, functions and metastore. Hive's code must stay out of the driver. |
| The script sends its whole physical plan, and the driver cuts and adapts it | The adaptive rules read tags and logical plans that hang on the operators. A lost tag would silently drop an order that the user asked for. |
| The driver builds only the shared scans, from a description of each | Aggregates and lookups beneath a shuffle would still be code, and would have no kept runs. |
| The script cuts and adapts as before, and sends each stage's plan | **Chosen.** |

A stage's bytes follow from its fingerprint. So the driver rebuilds the plan (`PortableStage`), and uses it only if its fingerprint is the one that the script computed. It is then an ordinary stage, and kept runs needed no change.
If anything is amiss, such as a class that is not Spark's, a setting that an SQL job may not have, or another fingerprint, the script ships code as before, and the job's log says why.
So do stages that call a user's function, are random, parse timestamps or read files in place. The last stage is always code, since it holds Spark's writer.

The driver now deserialises Spark's expression classes from a script's process. That is no new privilege, since the process holds the pool's secret.

## The forecast

Indexes have since [replaced it](programs-hand-over-plans.md#indexes-in-place-of-the-forecast).

At most twelve jobs run at once, so the first scripts must know what the last will need. The first query that could share asks for a forecast. The processes that wait for it take the night's scripts from a queue in the driver (`ScriptGroup`).
Each replays a script's `SET`, `USE` and temporary views in a scratch session, and plans the query under each write (`ScriptPreview`). One process for all of them was the first idea, but the others would be idle meanwhile, and planning warms them.
A preview cannot change the metastore or look up a function in it, since that would load another job's jars.

Every script then gives `SharedScans` the same list of uses, and so builds the same shared stage. The first to define it has the driver hold it for all its expected readers.
A query reads it only if its table's segments, its columns, keys, conditions, settings and number of partitions are exactly those that were foreseen. A wrong forecast therefore costs only bytes.

**Never stale.** A query still lists its files and finds its segments by their versions, as in [the cache](lake-cache.md). A shared stage's id covers those segments, and a kept run is named by its chunks' digests.

## Measurements

`benchmarks/bin/lake-night` measures the night as scripts, against a target of 0.4 of stock Spark's time at 294 Mbit/s. [night-figures.md](night-figures.md) is the place for timed runs.
This one had 3M rows and four nodes, on a host that was too busy for times to mean anything. All 40 tables had DuckDB's rows after each night.

| MB | First night | With the cache | With kept runs too |
|---|--:|--:|--:|
| On the link | 515 | 394 | 348 |
| Of those, the lake's second copy of the outputs | 272 | 272 | 272 |
| Shuffles | 81 | 81 | 37 |

**The roofline** is the lake's own copy, which no code can shrink. At 30M rows it holds the link for 74 s. Of the executors' 195 CPU seconds in the first night's queries, 46 were under Spark's file writer, the rows that it pulls included.
The five scripts' processes took 123 CPU seconds to start, fill and forecast, and about one second for each later script.

## What went wrong

- **At first nothing was shared, and each table was cached twice.** Spark sets `spark.sql.binaryOutputStyle` when it prints a script's first result, and a preview prints nothing. That setting was part of the cached table's name.
- **A range of days kept a scan from being shared.** `ds BETWEEN date_sub(...)` casts a string, and a condition that can throw is never shared. A cached scan now drops the conditions that chose its partitions, as Spark's own scan does.

## Not built

- **The forecast is not in the journal.** After a lost driver the unfinished scripts make a new one, and may shuffle again what they had shared.
- **The first night is sized for an empty pool.** A script's number of partitions is chosen before it starts, from the tables that the pool has. If its largest table has over 48 MB for each core, the second night has more partitions, and shuffles everything once more.
- **Scripts that read different partitions of a table do not share.** A snapshot of the cache has only the wanted segments, in the order of their paths.
- **Kept runs are not sorted.** Sorting needs all of a stage's readers when it starts, and a last stage that is code cannot be asked whether the order matters to it.
