# Suspected losses and wrong answers

These leads came from reading the code of 0.4.0. Each was tried on a real pool of that release. A lead that did not show has been tried only in the way that is given.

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

## Leads that did not show

| Lead | How it was tried |
|---|---|
| The lake's cache is stale after DDL | Added columns, changed locations and ORC properties, two partitions at one location, and binary and timestamp partitions under `OR`, against stock Spark |
| Scripts that share shuffles | Fourteen nights of two scripts with changing files, against DuckDB |
| A kept process passes state to the next script | One try with `CACHE TABLE`, a global view, `USE` and a setting. It was not confirmed that the process was reused |
| A repeated overwrite doubles a Hive partition that was not yet registered | On 0.5.0: six kills, stray files, and a metastore that refused the partition, for static and dynamic ones |
| Iceberg's merge-on-read | Formats 2 and 3 against stock Spark, without faults |
| Aggregates and hot keys that spill | Four million rows in one partition, with 17 spills in the logs |
| Merges of tiny kept runs, and lost runs | A late file of 40 rows, with one run in 15 deleted |
| Eviction of kept runs | Two nights on disks of 200 MB, with 30 evictions |
| The rules that start at 50 million rows | Lowered thresholds. Three rules were seen to fire, and `UselessPartials` was not |
| A column with over 65,536 leading nulls | 200,000 leading nulls, read with DuckDB |
| Killed loads, drains and other changes of the pool | 45 changes beside 47 rounds of loads and jobs, on a pool with racks |
| An external ZooKeeper that is restored under a running pool | One server. The nodes stopped, and no table was lost |

## Leads without a verdict

- Faults during PySpark's saves, Iceberg's writes and fills of the lake's cache; notebooks and dbt.
- Stolen tasks, a real change of date, and a real table of 50 million rows.
- `Codebooks` on a wide pod, `KeyStripes.choose` in a retry, `ChunkTags.of`, and `RunDirectory.dropAll`.
- The order of `collect()` after a split window.
- `DiskProbe` after a reinstalled system disk, and the removal of a folder that is on probation.
- Two nights without run ids that share some SQL jobs still join, so the earlier one can get the later one's tables for those jobs.
- After `--keep` has finished a night, a retry without it fails that program again. This was seen once.
- `disks --add` accepts the pool's `secret/` as a data folder. This was seen once.
- The limits that the guides and the journal's other pages state.
