# Tasks save straight to the lake

## The problem

A program's save to a path was written three times. The last stage made Parquet parts, of which the pool kept two copies. The program's own process then downloaded every part,
decoded it, and wrote the target with Spark's writers on four threads. So the rows crossed the link twice before the lake's own copies, and all passed through one JVM with 1 GB of heap.
Jobs 23 and 25 of the benchmark, as programs, save 125 MB and put 374 MB on the link on their second night. The report showed none of the download.

## The choice

`PathSaves` picks one of three routes for each save. All end in the same commit (`StagedCommitProtocol`), so a save is whole or absent as before.

| The target | Who writes it | What the pool keeps |
|---|---|---|
| Survives the loss of a node | The query's last tasks | A list of the files with their digests (`Save`) |
| Any other that tasks can reach | A task beside each part | Two copies of the parts |
| The program's temporary folder, a file system that we do not know, or HDFS under another login | The program's process | Two copies of the parts |

The third is the old route. It stays because a file system from the program's own jar may exist only in that process, and tasks have no Kerberos tokens.

**What survives.** A known object store, a folder under `$CARPOOL_DURABLE_PATHS` after links are followed, and HDFS with two replicas. `dfs.replication` says nothing: a name node with one data node accepts
files that ask for three. So `SaveTarget` writes one byte and asks how many data nodes took it. A data node can also fail during a write, so each task waits until the name node has two replicas of every block of its files.
Erasure-coded files cannot be synced, and do not count.

## What `get` and the reference do

The promise is that `get` and the reference give the same bytes, and that is kept, for Spark's writers.

- **The digest is taken as the bytes pass** (`DigestingFileSystem`). Reading each file back was the first idea, and would have put an object store's files on the link a second time.
  Writing to a local file and copying that would have written every byte twice.
- **Parquet pads its row groups to HDFS's blocks,** so the reference, which writes to a local disk, would have differed for any file over a block. Behind our own scheme the writer does not pad. A row group may now straddle two blocks.
- **We expected Parquet's footers to differ between JVMs,** since it lists a column's encodings in the order of a hash set of enums, and planned a patch. None was needed: `PortableEnums` already hashes every enum by its name.
- **Avro, encrypted files and concurrent writers keep the pool's copies,** since their bytes differ from run to run. A second digest, of the rows, would let them go direct, at the price of hashing every row. It was not built.
- **One exception remains.** Parquet and ORC shrink their row groups if the open writers of one JVM could fill its heap, which takes under 135 MB of heap for each core. The guarantees list it.
- **A program may remove what it saved.** Saving to a temporary path and renaming the one part is common, and `get` used to work for it. A list that named those files would make `get` fail.
  So the program lists each save's folders when it ends, and a save that has lost any file leaves the output, with a note. A jar that calls `System.exit` skips this, and `get` then names the missing file.
- **A job that another needs** keeps the pool's copies, since it may be read as a table. If a retry adds such a job after the program has saved, that job fails and says why. It would otherwise have read a loaded table of the same name.

## Smaller decisions

- **The query is planned by itself,** and the write gets its rows as an RDD. Planned together, Spark drops the query's last sort in favour of the write's sort by folder, and rows would have lost their order within a folder.
- **A direct save enters the job's list of writes when it commits.** Its tasks run the whole query, which may take an hour. Listed from the start, a program that lost its node meanwhile would have counted as one that had written,
  and a scheduler's retry would have been refused. Its staging folder is still recorded first.
- **For a folder that is not durable, the pool could have stored the saved files themselves,** and so encoded the rows once. Each would cross the link for its second copy, whereas a part's replica writer often needs no byte.
  And a CSV file is no table for a job that needs it.
- **A late attempt removes the staging folder** if it has made that again after the write ended.

## What the report counts

`output_copy_bytes` now has a line for saves. A file counts once on an object store or a mounted folder, not at all on a local disk, and on HDFS once for each replica that is not on the task's machine.
A save to one of the pool's tables counts the parts that the program downloaded and the chunks that it sent.
What the tasks of an RDD's save, of Iceberg or of Delta Lake write is not counted. Spark's metrics have its size, but not where it went, so the figure would be a guess.

## Measured

Jobs 23 and 25 as PySpark programs that save to a durable folder, over 3M rows on four nodes at 294 Mbit/s. Each saved file also crossed the link once, as the lake's second copy would. These are single runs on a busy host.

| | First night, MB | Next night, MB | Saved on the next, MB |
|---|--:|--:|--:|
| Before | 400 | 374 | 125 |
| Tasks write the lake, and programs keep their runs | 177 | 138 | 128 |

The next night sends 1.08 times what it saves. Kept runs save about 40 MB of the difference, which is the first night's shuffles, and the direct save the rest.

`tools/hdfs-link-check` gives three machines a node and a real data node each. A save of 210.3 MB in two replicas put 213.8 MB on the link, so the first replica stayed off it. The report said 210.3.

## What it costs

- A driver that is lost during a direct save repeats the save's whole last stage. Published parts have receipts, by which the next driver adopts them, and a task's files in a staging folder have none.
- A save to a folder that is not durable still encodes its rows twice, and has one more stage.
- A save to one of the pool's tables still passes through the program's process. `ExecutorUploads` could encode its chunks, but the load first samples the rows and lists their partitions, from files that it expects to open by their paths.
