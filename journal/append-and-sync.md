# A table knows its files: safe appends, syncs and drops

**The rule.** A table knows every file that it has, and an append never leaves a source's rows in it twice. Where the loader cannot tell, it refuses. [A later page](trusted-sources.md) extends that to lost days and cut files, and [the guide](../docs/tables.md#appending) has today's rules.

## The problem

In 0.3.0 each of these ended with status 0:

| What the user did | What happened | Cause |
|---|---|---|
| Appended after a day was overwritten upstream | The table had 10, 20, 21 and 30, and the source 10, 21 and 30 | The loader asked only whether each file was new |
| Appended a plain folder that had gained a file | 5 rows for the folder's 3 | Only files in `key=value` folders were remembered |
| `drop --before 2025-03-02` on `day=` folders | The wrong days went, or none | It went by the time of loading |
| Appended to a table of 0.2.0 | A dropped day came back | That release forgot the files of dropped rows |
| Loaded an HDFS file whose writer had died | 101 of 1,000 lines | The name node lists an open file with an old length |
| Loaded `A17,x` above `18,y` | The first row became the header | Any text above numbers counted as a heading |

## Appends

`LoadedFiles` recognises files, `MissingFiles` finds out what became of those that a source lacks, and `AppendRules` decides.

**A partition that has lost files and gained others is refused.** Comparing the table with the files that the user named is not enough: a late file that is named alone would look like
a restatement. So the loader lists the partition's folder itself. It also looks into the other folders that the partition came from, if this machine can reach them, which catches a source that was moved and then restated.

A second depot's folder looks exactly like a copy of the source in which a day was restated: it has the same partition with other files. We tell them apart by whether the folder has any file that the table
has had from the other. The price is a refusal when a folder has copies of only some files. The random tests draw that case, and now confirm it with `--confirm-new`.

**Plain files.** A fixed name such as `export.csv` must go on bringing new rows each night, but a log that has grown must not load twice.

| Option | Why not |
|---|---|
| Refuse any changed file, as in partitions | It breaks the nightly export |
| Compare the digest of the new file's first bytes | It finds only uncompressed text that has grown. It misses Parquet, a corrected row and a rolling window |
| Fetch the old rows from the pool and compare them all | It is exact, but downloads every earlier version each night, and fails once a program has rewritten the table |
| Keep hashes of each file's first, middle and last row | Built first. It misses one in eight restatements that change half of the rows |
| **Keep hashes of 17 evenly spaced rows** | Chosen. The cutter passes those rows anyway. It misses one in 130,000 such restatements, and no unchanged stretch of a sixteenth of the file. A load of over 256 files keeps three for each, since every daemon holds the catalog |

A file in which all the sampled rows have changed cannot be told from a new delivery. So samples no longer clear a file: since [an export with a time column was doubled](bugs/append-doubles-an-export-that-has-its-time.md), any plain file that has changed or gone makes the append ask. They still name the repeated rows, and guard files whose loss was confirmed.

Two first guesses were wrong. Looking for lost files only in the partitions that gain files missed a day's folder that was renamed, so a new file is also tried against the stamps of listed files of its size.
And passing over a plain file by its name and content lost a day whose export equalled the day before's. That is now refused.

## Syncs

A sync works on slices, the rows that one load added to one partition. A slice stays if the source still has all its files. So a late file costs only itself, and a restated day only that day.

The hard part is a day that lies in one segment with 27 others.

| Option | Cost of replacing one day of 28 |
|---|---|
| Write the segment's other rows again, as a program's overwrite does | The whole segment, and every job's reuse |
| Mark rows as deleted, and filter them in every scan | Nothing now, but every reader must honour the marks, and the disks are never freed |
| One segment for each folder | A layout for each folder in the catalog, and no help for existing tables |
| **Take the day's chunks out of the segment** (`SegmentTrim`) | The day itself, and at most two chunks that straddle its ends |

New loads also end a chunk wherever a partition ends (`PartitionCuts`), so there is usually no such chunk. That adds at most 64 chunks to a small load, and at most doubles those of a large one.

A trimmed segment needs a new id, because overwrites and nights' snapshots tell by ids that rows have gone. But a scan's identity was the segment's id with its chunks' positions, and a trim changes both.
It is now the segment's original id with its chunks' digests, so a job on untouched days keeps its output. The segment's list of files loses the same partitions, so recorded plans still work.

`--delete` is limited to the path that was named, as in rsync. Otherwise `--sync --delete scans/day=X` would remove every other day. Rows that a program wrote cannot be loaded again, so they too go only with `--delete`.

Two mistakes that the tests caught:

- The stamp of a file's identical twin depended on its folder's path, so a moved source seemed to have lost one. Twins are now numbered.
- A row of a decoded chunk gives a value even where it has a null. A drop by value therefore took a program's partition of nulls for an early day.

## Drops

The table remembers the paths of dropped partitions, and not the bound. With a remembered bound, `--before day=2999-01-01` would have made every later append skip its files. Remembering only the files would bring a day back once it was compacted.

`--append --again` must make the table forget the drop. At first it did not, and a sync removed a restored day whose source had been rolled back to the dropped version.

A bare `--before TIME` could have been made to mean the partition. But a script that relied on the time of loading would then have silently dropped other rows, so it is refused where both readings are possible.

## Tables of earlier releases

Releases before 0.3.0 kept one hash of each file's folder, name, size and time, and deleted even that with the rows. Nothing can recover a dropped day's files, or show that a file was rewritten with its size and time kept.
The inode's change time was rejected as a sign, because `chmod` and a restore change it too. So the first append lists what it would add, and asks. A sync loads every such partition again. Headings and units are read from an old file while one is still there.

0.3.0 listed the paths and sizes of plain files, for recorded plans. An append that names one of them, or their folder, is refused. A load of over 50,000 plain files listed nothing, and its record looks like a program's. Only the segment's id differs, which a program begins with the name of its try. The first append to such a table asks.

## CSV headers

Three earlier fixes each added a reason for doubt, and each left a case. `CsvHeader` reverses the burden: the first line needs evidence of being a header, or with a `--schema` of only strings, of being a row.
Demanding the option for every file was rejected, because ordinary exports must load without one. A header such as `q1,q2`, and headerless text with no number and no repeated value, now need it.

## What no loader can see

A file in Hadoop's LZ4 or Snappy format is a series of blocks with no count, checksum or end mark. Cut between two blocks, it has exactly the bytes that Hadoop writes for the shorter text. A full last block proves nothing,
but [a missing line break is refused](bugs/cut-lz4-or-snappy-file-loads-in-part.md). Spark has the same limit, and [the guide](../docs/tables.md#formats) states it.

## What an append refuses

`--append` reads the new files with the table's types, so a day in which every weight is whole still has `DOUBLE` weights. Files with other columns,
at any depth, are refused, except that JSON may lack some. So is a value that the table's type would change, such as `02134` in an `INT` column.
A table with a `CHAR` or `VARCHAR` column takes only Parquet that Spark wrote with that type; add other files with `INSERT` in a program.

A table remembers every file that it has had, by its name, its partition folders and a digest of its content. An append adds only the other files.
So it is safe to repeat, you may name either the new day's folder or the whole source, and the source may be renamed or restored.
An old file is read again only once after its size, time or inode has changed.

If the new files may hold rows that the table already has, the append changes nothing, and names the files:

| In the source | `--append` |
|---|---|
| A partition has lost files that the table has had, and gained others, as after an overwrite, a compaction or a rename | Is refused |
| The same in a folder without partition folders | Is refused, however you name the new files |
| A file in a partition has other content than before, or has moved to another partition | Is refused |
| A file outside partition folders has other content, such as each night's `export.csv` | Is refused |
| Files have gone, and another partition of the same day has gained files, or one of any day has their sampled rows | [Is refused](bugs/append-doubles-a-compaction-into-a-new-partition.md) |
| A file equals one of the same name from another folder, and is not that very file | [Is refused](bugs/depot-whose-files-all-equal-anothers-is-taken-for-a-copy.md) |
| Files were only deleted | Keeps their rows |

After a refusal, use [`--sync`](../docs/tables.md#syncing) if the files were rewritten. If old files were merely cleared away and the new ones hold only new rows, add `--confirm-new`.
`--append --again` adds files even though the table has had them.

While the earlier files are in place, files from an unrelated folder count as new rows, so that several depots can each append their part of a day. An append cannot tell that such files restate older rows.
Of the rows that a program saved, the table knows [the folders that its query read](bugs/append-doubles-files-that-a-program-saved.md), and [their partitions and time](bugs/append-doubles-what-a-program-checkpointed.md). Use `--sync` for corrections.

A table goes on remembering files whose rows were dropped by age or replaced by `INSERT OVERWRITE`, so an append does not bring those rows back.
`drop --segment`, `TRUNCATE`, replacing the table and loading it without `--append` make it forget them.

## Fine points of syncs and drops

- A partition that the source no longer has stays, unless you give `--delete`, which lists what it removes. If `PATH` is one partition's folder, `--delete` removes nothing outside it.
- A source with no rows is refused, and [dropped](../docs/tables.md#dropping) partitions stay dropped.
- A table without partition columns is one partition. After a sync it has exactly the source's rows, so the rows of deleted files are gone.
- A sync is refused if a partition that it would change has rows that a program wrote, or rows of files that `PATH` leaves out, such as another depot's. `--delete` removes those rows too.
- The files must have the table's columns, as for an append. A sync cannot be done in shards.

Other partitions keep their chunks, unless they are [small enough to share one](../docs/tables.md#partition-folders) with a replaced partition. A job that reads only unchanged chunks keeps its output when it is run again.

`--before` with only a time means `--loaded-before`. It is refused if the time could also be meant as a partition's value.

The table does not record which partitions a program wrote. So a drop by partition, and a sync that changes anything, first fetch all the rows that programs have written to the table.
