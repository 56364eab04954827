# Caching a lake

**The problem.** A shuffle can be coded, shared and kept only if the pool holds its input. A lake's tables were read in place, so their first shuffle, usually the largest, was none of these.
The first cache took only Hive tables that a job had listed. As PySpark programs on Iceberg, the benchmark's night was then no faster than on stock Spark.

**The choice.** One cache serves Hive tables, Iceberg, Delta Lake and listed paths. Each answers the same questions (`LakeScan`): what the table is, which *pieces* a scan wants, and how to read some of them.
A piece is a data file with its deletes, or a partition of a Hive table. A lake's table has one table in the pool, and each fill appends a segment that lists its pieces.

## Reading a table format

| Option | Outcome |
|---|---|
| Read the Parquet files ourselves, and apply the deletes | Each kind of delete, name mapping and default would be ours to get right, again with each release of a format. |
| Copy a snapshot, and follow its change feed | Time travel, rollbacks and compaction each need code, and not every table has a feed. |
| Ask the format for its files, and for a reader of one file's live rows | **Chosen.** Deletes, evolution, time travel and compaction need no code. The user ships the jars, so the calls go by reflection, and an unknown class means reading in place. |

What had to be right:

- Iceberg fills from a scan without conditions. With them it skips row groups, and leaves out delete files that cannot matter to that query. A second scan, with the conditions, only chooses the files.
- Iceberg's reader leaves `_pos` in the rows that have deletes, so they are projected.
- Delta's `toRdd` cannot be sent to tasks once it was read locally, and `executedPlan.execute()` can.
- Delta plans a subquery's scans only with the whole query, so the rule looks into subqueries for Delta alone.
- A `MERGE` numbers its target's rows with a function that is not deterministic. The first rule left a whole query in place if it had such a function anywhere. Now only the operators above a scan count.
- Delta drops the reader's options that it does not know, so a test cannot ask for its own reader by one. The test samples all the rows instead.

## Never stale

| Option | Outcome |
|---|---|
| Trust the metastore's `transient_lastDdlTime` or statistics | Compactors and ingestion tools change files without telling the metastore. |
| Hash the files' contents | It reads the whole table for each query, which is what the cache should save. |
| Invalidate when Carpool writes | Upstream's writes are the ones that matter. |
| Label each piece with its files' paths and versions | **Chosen.** A query plans its scan as Spark does, asks for each file's version, and looks for exactly that label. |

So nothing is ever invalidated, and a failed or late eviction costs only room. The price is two requests to the file system for each file of each scan, made on eight threads.
A version is an HDFS file id, an ETag, or a local inode and its change time, each with the length and time. A Hive table's local file that is under two seconds old could change again within the clock's tick, so it is read in place.
A table format promises that its files never change, so it need not wait.

The table's name covers its location, its columns, and for Spark's own readers every setting that is not known to leave the rows alone. The first idea was to list the settings that readers use, but an omission there gives wrong rows, and here only a second copy.
CSV and JSON are left out, because what Spark makes of a malformed record depends on the columns that the query reads.

## Copying only what changed

| Option | Outcome |
|---|---|
| A segment for each partition, as at first | Each was a load and a commit of its own, so a scan could have only 2,000. An append to a table without partitions copied it all again. |
| A segment for each commit and partition | A `MERGE` that touches one file copies all that its commit wrote, and a streamed table has thousands of tiny segments. |
| A segment for each file | Each segment carries its layouts, and every daemon holds them all. |
| A segment for each fill, whose chunks end where its files do | **Chosen.** A scan takes the stretches of chunks that it wants, in the table's own order, and a fill trims the dead ones. |

The order of a copy's rows follows the files' commits, and not the history of the cache. That keeps the earlier files together after an append, as the slices of an index need.

If a fill has more files than chunks, and over 64, small files of one partition share their chunks. Such a stretch serves while all its files are live, even if the query's conditions reject some of them.
The first version broke `WHERE CAST(v AS INT) > 5 AND source = 'new'`: the cast saw the rows of files that Iceberg skips, and threw. Now a scan takes no such neighbours if a condition might throw, and tests those conditions last.

A change of columns copies the whole table again, and a new delete file its data file. Storing each file whole, with the live positions as a mask, would spare the second, and was not built.

## Filling

One job at a time claims a table in ZooKeeper, and the others wait for it. A claim ends with its process. Jobs once divided a table's partitions among them, which gains nothing now that the executors do the work:

| Option | Outcome |
|---|---|
| The program fills | It has three threads for it, a heap of 1 GB and no optimising compiler. It still does for under 8 MB. |
| A loader process beside the program | It needs memory that no node has set aside, and one machine remains the limit. |
| Tasks encode, and hand the chunks to the program | The table crosses the link once more. |
| Tasks encode and upload (`ExecutorUploads`) | **Chosen.** They also count the rows of files that have deletes. The program places the chunks and commits. |

The program takes its lease before any task starts, which keeps the tasks' chunks, and it checks a Hive table's versions before and after. Local files on a pool of several machines are still filled by the program, since another machine may have another file at that path.
Any failure to fill, such as a full disk or a column type that the loader refuses, makes that scan read in place, with a note. A stretch that has a chunk on no live node is filled again.

## Filling unasked

A copy costs the table's bytes on the link once. Reading in place costs each query a shuffle of the columns that it uses. So the pool rents until the rent would have bought the copy: two or more queries in eight days, whose columns add up to the missing files' bytes (`LakeUse`).
Only a scan under a join, a window or a grouping counts, and not one whose files a join or a subquery might prune while it runs. The estimate goes by the columns' types and knows nothing of a filter within the files, so it errs towards copying.

A pool has no users, so a copy is open to all its members. `FileAccess` therefore allows an unasked copy only of files that it can prove open to all. Every job also opens each source file before it reads a copy, listed or not.
Asking for a file's status, as the first cache did, is not enough: HDFS gives it to anyone who may enter the folder.

**Tables that are rewritten each night.** The pool remembers a sample of 64 files. If most of its bytes are gone in two runs in a row, the table is left in place, until its files have lasted 36 hours.
Leaving all such tables would hurt a night whose 40 jobs read one table that its first job rebuilds. So a table is still copied if its queries read each version four times over, which is about what a copy and an index cost. That figure was reasoned, not measured.

## Evicting

The cache stays under half of the disks by dropping the segments that were read longest ago. That takes a small write to ZooKeeper for each scan, beside the catalog, so that no daemon is woken.
A fill also drops the copies of files that the table no longer has, but only if its query reads the latest snapshot. Otherwise one query of an old version would evict the current rows. The nodes keep dropped chunks for as long as the jobs that were running then.

## What it gains

Eight of the benchmark's jobs (01 to 04, 07, 08, 19 and 20) ran as PySpark programs, submitted one by one, over 3M rows on four nodes, with the tables listed. The second night came after an append of about a day.
The figures are all the bytes on a link that the kernel metered, the fill included. Each is one run on a busy host, and all rows equalled DuckDB's.

| | First night | Next night |
|---|--:|--:|
| Iceberg, cached, before programs could read indexes | 209 MB | 150 MB |
| Iceberg, cached, with an index | 158 MB | 24 MB |
| Delta Lake, cached, with an index | 151 MB | 39 MB |

So at this size the cache gains nothing by itself: no shuffle was worth coding, and the fill is a cost. All of the gain comes through the index, which needs a table of the pool's.

**The fill costs what a load does.** A prototype seemed to send 103 MB for a table that `load` stores with 63, and the first guess was that tasks which multicast side by side lose frames. They do not.
The first run above sent 129 MB in its stages, and its next night showed 15.5 MB that belong to no stage. That leaves about 63 MB for the fill. The prototype's figure was all that its stages did not explain, so it included those 15.5 MB. The rest of it did not recur.

**What is left on a later night is mostly not rows.** Of Iceberg's 24 MB, the stages sent 7, the new files about 2, and the outputs 1. Delta's stages sent 8 MB of its 39.
The rest is that of any program: tasks and their results, heartbeats and ZooKeeper. It was larger for Delta, until [its logs were read in the program](delta-logs.md).

Filling unasked was not measured, and the cache has not been tried on HDFS or S3. `TableFormatCacheTest` compares random histories with the formats' own readers, and `CopyStoreTest` checks what is copied and dropped.
The history of seed 2 found a fault outside the cache: the stage of a merge-on-read `MERGE` was handed to the driver as a plan, and its tasks failed for want of the program's metrics. Such a stage now ships as code.

## What is still apart

Without a metastore, a program's unlisted paths go through `FileTables`, which copies them for each job. It knows files by their contents, takes CSV, JSON and text, and lets a job's reference read the copy after the files have been overwritten. The lake's cache does none of that yet.

## When a listed table is read in place

Even a listed table is read in place in these cases, and the job's notes say why:

- It is not Iceberg, Delta Lake, Parquet or ORC, or it is a Hive table with buckets, or an encrypted Iceberg table.
- It is the target of a `MERGE`, an `UPDATE` or a `DELETE`, or is read as a change feed, or with options other than those of time travel. An Iceberg target gets no note.
- The query samples it, is not deterministic above it, or asks for its rows' files.
- It is not an Iceberg table, a join or a subquery may choose its partitions, and an expression beneath that might throw.
- [Another scan of it in the same statement](one-way-to-read-a-table.md) is read in place, or it is a source that Delta Lake's `MERGE` reads in several queries.
- The query reads over 50,000 of its files or Hive partitions, or a subquery chooses a Hive table's partitions.
- Most of it is rewritten each night, and it has over 1 MB.
- The job cannot open one of its files.
- A Hive table's files are on neither HDFS, a store with ETags such as S3, nor a local disk. A local file must be two seconds old.
