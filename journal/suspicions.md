# Suspected losses and wrong answers

These leads came from reading the code of 0.4.0. Each was tried on a real pool of that release or of 0.5.0. A lead that did not show has been tried only in the way that is given.

## Leads that showed

| Lead | Bug |
|---|---|
| A retry runs a restartable program over a correction | [retry-reruns-a-complete-program-over-a-correction](bugs/retry-reruns-a-complete-program-over-a-correction.md) |
| A program that runs for its lost output writes again | [remade-program-overwrites-rows-added-since](bugs/remade-program-overwrites-rows-added-since.md) |
| A replay for a lost output runs a `foreach` on a new branch | [remade-program-marks-as-done-what-it-did-not-save](bugs/remade-program-marks-as-done-what-it-did-not-save.md) |
| `__file__` is only a base name in a task | [function-finds-no-files-beside-its-script](bugs/function-finds-no-files-beside-its-script.md) |
| Python's time zone misses a deleted `TZ`, or a second session | [python-times-shift-in-a-second-session](bugs/python-times-shift-in-a-second-session.md) |
| An earlier job's Hadoop settings reach another's tasks | [tasks-use-an-earlier-jobs-object-store](bugs/tasks-use-an-earlier-jobs-object-store.md) |
| `GROUP BY` a map changes its null values | [group-by-a-map-takes-null-values-for-zero](bugs/group-by-a-map-takes-null-values-for-zero.md) |
| Sums of doubles that differ only in their brackets count as one | [aggregates-ignore-the-brackets-of-doubles](bugs/aggregates-ignore-the-brackets-of-doubles.md) |
| A good and a hung folder are added during a load | [undone-disks-add-takes-confirmed-copies](bugs/undone-disks-add-takes-confirmed-copies.md) |
| Nights that overlap, and `--keep` | [night-gets-the-tables-of-a-later-run-id](bugs/night-gets-the-tables-of-a-later-run-id.md), [keep-passes-yesterdays-program-off-as-todays](bugs/keep-passes-yesterdays-program-off-as-todays.md) |
| A change of date | [retry-after-midnight-computes-another-day](bugs/retry-after-midnight-computes-another-day.md), [retry-reads-the-clock-anew-in-range-and-identifier](bugs/retry-reads-the-clock-anew-in-range-and-identifier.md) |
| The order of rows after a split window | [split-window-scrambles-sorted-rows](bugs/split-window-scrambles-sorted-rows.md) |
| A night on an older snapshot deletes what `prepare` made | [older-night-deletes-runs-that-were-prepared](bugs/older-night-deletes-runs-that-were-prepared.md) |
| An insert is killed between its files and the metastore | [repeat-doubles-an-append-to-a-new-partition](bugs/repeat-doubles-an-append-to-a-new-partition.md) |
| A working folder that is on probation is removed | [disks-remove-takes-a-folder-that-works-again](bugs/disks-remove-takes-a-folder-that-works-again.md) |
| A fault strikes a save's commit | [lake-table-is-read-in-a-half-done-commit](bugs/lake-table-is-read-in-a-half-done-commit.md), [notebooks-save-stays-half-done-after-its-node-is-lost](bugs/notebooks-save-stays-half-done-after-its-node-is-lost.md) |
| The lake's cache loses a chunk, or is dropped under a notebook | [lost-chunk-of-a-cache-fails-every-later-job](bugs/lost-chunk-of-a-cache-fails-every-later-job.md), [dropped-lake-cache-breaks-a-notebooks-cached-frame](bugs/dropped-lake-cache-breaks-a-notebooks-cached-frame.md) |
| A `RENAME` is killed half way | [killed-rename-empties-a-lake-table](bugs/killed-rename-empties-a-lake-table.md) |
| dbt under a fault | [dbt-doubles-an-append-after-its-server-is-killed](bugs/dbt-doubles-an-append-after-its-server-is-killed.md) |
| Several fills on small disks | [fills-at-once-take-over-half-of-the-disks](bugs/fills-at-once-take-over-half-of-the-disks.md) |
| A sink writes to a path that the nodes do not share | [iceberg-rows-stay-on-one-machines-disk](bugs/iceberg-rows-stay-on-one-machines-disk.md) |
| A writer is paused in the middle of a line | It is refused if `load` can see its process. [Others were fixed later](bugs/half-written-line-of-an-unseen-writer-is-loaded.md) |

## Leads that did not show

| Lead | How it was tried |
|---|---|
| The lake's cache is stale after DDL | Added columns, changed locations and ORC properties, two partitions at one location, and binary and timestamp partitions under `OR`, against stock Spark |
| Scripts that share shuffles | Fourteen nights of two scripts with changing files, against DuckDB |
| A kept process passes state to the next script | A shipped file of one name, `CACHE TABLE` and a global view, in a process that was seen to be reused |
| A repeated overwrite doubles a Hive partition that was not yet registered | On 0.5.0: six kills, stray files, and a metastore that refused the partition, for static and dynamic ones |
| Iceberg's merge-on-read | Formats 2 and 3 against stock Spark, without faults |
| Aggregates and hot keys that spill | Four million rows in one partition, with 17 spills in the logs |
| Merges of tiny kept runs, and lost runs | A late file of 40 rows, with one run in 15 deleted |
| Eviction of kept runs | Two nights on disks of 200 MB, with 30 evictions |
| The rules that start at 50 million rows | Lowered thresholds. Three rules were seen to fire, and `UselessPartials` was not |
| A column with over 65,536 leading nulls | 200,000 leading nulls, read with DuckDB |
| Killed loads, drains and other changes of the pool | 45 changes beside 47 rounds of loads and jobs, on a pool with racks |
| An external ZooKeeper that is restored under a running pool | One server. The nodes stopped, and no table was lost |
| Faults during saves | Five nodes were killed, paused or cut off beside saves to paths, S3, JDBC, Hive and Iceberg, and a notebook's inserts. None was aimed at a commit |
| Faults during a fill of the lake's cache | Two scripts, with paused fillers, a killed node, a cut-off node, a killed driver and repeated drops, once each |
| Faults during a notebook's lease | A joint insert's source was dropped, and then the server was paused, a keeper killed or the driver cut off |
| The bits of NaNs in Spark's own operators | 14 queries at r=2 on quiet, signalling and negative NaNs equalled DuckDB. Four were compared with their references |
| Stolen tasks | Nine of 60 streaming reducers moved from a dead node's partner, and the bytes equalled the reference |
| `Codebooks`, with rows unlike the sample | A codebook was forced on six mirrored nodes, with extreme values, a killed node and a killed driver |
| ZooKeeper's "First digest mismatch" | It was logged once in 20 wipes under load. That keeper's next 524 writes had the leader's digest, and none of 60 copied folders differed |
| Row ids beyond 2^33 in one partition | Two partitions of 2^33 + 1,000 rows. The ids follow Spark's formula, so 1,000 of them occur twice, which is Spark's documented limit |
| Large and small decimals in one column | Five types and 14 expressions, against stock Spark |
| Stripes in a retry | A cancelled sort, an append that widened the keys fourfold, and a retry of part of the night |
| Equal chunks with kept requests | One file was appended twice, and the earlier segment was dropped |
| A standing output after unread days are dropped | Two outputs equalled their references |
| A node comes back during `run --again` | A paused node woke during the run |
| A table is dropped or replaced between two shards | The load asked for the first shard again, and the rows were right |
| Clients with other host names, a sync of a stream's folder, a pandas index, and a zoned timestamp in ORC | Each was refused with its cause |
| ORC's timestamps under `TZ=Europe/Oslo` | They were right, also at both changes of the clock |
| A reinstalled system disk, with the data disks mounted late | Folders were renamed in place of mounting them |

## Losses and wrong answers that other pages admit

The verdicts that say "by reasoning" were not tried on a pool.

| Admitted | Verdict |
|---|---|
| A reverted keeper loses a confirmed write | Fixed: [reverted-keeper-loses-a-confirmed-load](bugs/reverted-keeper-loses-a-confirmed-load.md) |
| An output waits on one disk while jobs run | Fixed: [output-that-cannot-be-remade-waits-on-one-disk](bugs/output-that-cannot-be-remade-waits-on-one-disk.md) |
| An LZ4 or Snappy file that is cut between blocks loads in part | Fixed, unless the cut is at the end of a line: [cut-lz4-or-snappy-file-loads-in-part](bugs/cut-lz4-or-snappy-file-loads-in-part.md) |
| `--append` adds restated rows again | Fixed for [append-doubles-an-export-that-has-its-time](bugs/append-doubles-an-export-that-has-its-time.md), [append-doubles-files-that-moved-to-a-sibling-folder](bugs/append-doubles-files-that-moved-to-a-sibling-folder.md) and [append-doubles-files-that-a-program-saved](bugs/append-doubles-files-that-a-program-saved.md). Changed rows in an unrelated folder cannot be told from another depot's |
| A program's reference differs from an older release's output | Fixed: [old-program-differs-from-its-reference](bugs/old-program-differs-from-its-reference.md) |
| A program's lost output makes it write again | Fixed: [remade-program-doubles-its-first-append](bugs/remade-program-doubles-its-first-append.md) |
| A complete program with no recorded write runs again under its id | Fixed where it is unchanged: [late-retry-repeats-a-complete-program](bugs/late-retry-repeats-a-complete-program.md). An edit asks for another run |
| Both partners of a mirrored pair are lost | Outside the promises, which cover the loss of one node |
| The whole disks of all keepers go back in time | Outside the promises. The other nodes [delete nothing](bugs/restored-pool-folder-empties-the-data-disks.md) by such a catalog |
| A save to an object store is checked and not fenced, and other tools can see half of a killed save | No fix is possible, by reasoning. Those stores cannot replace several files in one step, or refuse a stale writer |
| A retry without a run id repeats a night that has completed | No fix is possible, by reasoning. It is the same command as the next night's |
| Changes in place to a jar's cached objects are lost | [Two fixes failed](bugs/cached-objects-are-copies.md). A Spark cluster has no one answer either |
| Job 23 has other bytes on each pool after an append | No promise is broken: [each output equals its reference](plan-rule-siblings.md#why-job-23-has-other-bytes-on-each-pool-after-an-append) |
| A function with side effects runs twice after a lost node or its own failure | Outside the promises, as in Spark |
| A key's `hashCode` differs between processes, a sketch or a UDF draws random numbers, or a job parses times of day across midnight | Outside the promises. P1 covers only jobs whose own logic is deterministic |

## Leads without a verdict

- A real table of 50 million rows.
- A node of 0.3.0 as the driver of a 0.4.0 pool, and 44 blobs that were once seen on one node. This release refuses older nodes.
