# Caching a lake

**The problem.** A shuffle can be coded only if several nodes hold its input. A metastore's tables were read in place, so their first shuffle, usually the largest, was never coded.
Paths had the opposite fault: every query copied all its files into the pool first, even a `LIMIT 5`, once for each job and filter, and hashed them all again to find its copy.

**The choice.** With a metastore, everything is read in place unless it is listed. A listed table has one table in the pool, with a segment for each partition.

## Never stale

| Option | Outcome |
|---|---|
| Trust the metastore's `transient_lastDdlTime` or statistics | Compactors and ingestion tools change files without telling the metastore. |
| Hash the files' contents | It reads the whole table for each query, which is what the cache should save. |
| Invalidate when Carpool writes | Upstream's writes are the ones that matter. |
| Name each segment after its files' paths and versions | **Chosen.** A query lists its partitions as Spark does, asks for each file's version, and looks for exactly that name. |

So nothing is ever invalidated, and a failed or late eviction costs only room. The price is one request to the file system for each file of each scan, made on eight threads.
A version is an HDFS file id, an ETag, or a local inode and its change time, each with the length and time. A local file that is under two seconds old could change again within the clock's tick, so it is read in place.

The table's name covers its location, its columns, and every setting that is not known to leave the rows alone. The first idea was to list the settings that readers use, but an omission there gives wrong rows, and here only a second copy.
CSV and JSON are left out, because what Spark makes of a malformed record depends on the columns that the query reads.

## Filling

The scripts of a night start together and want the same partitions. Each claims one missing partition at a time in ZooKeeper, and passes over those that others have claimed, so each partition crosses the link once and the scripts fill side by side.
A claim ends with its process. Each partition is a load of its own, with its own commit, which is why a scan of over 2,000 is read in place. Committing many at once would lift that, and was not built.

**The executors fill a large partition.** An unpartitioned table is one partition, so one script filled it while all the others waited. That process has three threads for it, a heap of 1 GB and no optimising compiler.

| Option | Outcome |
|---|---|
| A segment for each group of files, so that waiting scripts help | Each segment has a chunk for every batch, so chunks shrink by the number of groups. The scripts are still slow encoders. |
| A loader process beside the script | It needs memory that no node has set aside, and one machine remains the limit. |
| Tasks encode, and hand the chunks to the script | The table crosses the link once more. |
| Tasks encode and upload (`ExecutorUploads`) | **Chosen** for files of 8 MB or more. The script still counts the rows, places the chunks and commits. |

The script takes its lease before any task starts, which keeps the tasks' chunks, and it checks the files' versions before and after. Local files on a pool of several machines are still filled by the script, since another machine may have another file at that path.

Any failure to fill, such as a full disk or a column type that the loader refuses, makes that scan read in place, with a note. A segment that has a chunk on no live node is filled again.

## Evicting

A job that fills also drops the table's superseded and dropped partitions, its copies with other columns, and tables that nothing was added to for 32 days. It then keeps the cache under half of the disks by dropping the oldest copies.
Least recently used would be better, but would need a write for each read. The nodes keep dropped chunks for as long as the jobs that were running then.

## What was not measured

The two ways of filling were not timed against each other. `LakeCacheTest` checks rows and the cache's contents after partitions are restated, compacted, extended, renamed, dropped and rewritten in place.

## When a listed table is read in place

Even a listed table is read in place in these cases, and the job's notes say why:

- It is not Parquet or ORC, has buckets, or is an Iceberg or Delta table.
- A subquery chooses its partitions, or the query reads over 2,000 of them.
- The query samples, is not deterministic, or asks for its rows' files.
- Its files are on neither HDFS, a store with ETags such as S3, nor a local disk. A local file must be two seconds old.
