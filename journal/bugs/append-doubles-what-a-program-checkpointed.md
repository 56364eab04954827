# An append doubled the rows that a program had saved through a checkpoint

**Found by** the testing of [the fix for files that a program has saved](append-doubles-files-that-a-program-saved.md).

**How it showed.** A program read a folder, checkpointed the frame, and saved it as a table. `load --append` of that folder added the rows again. The same held for rows that passed through an RDD, pandas or another table, and for a table that was replaced by its own rows.

**Cause.** A save recorded only the folders that its own query read.

**Fix.** A save records the partitions into which it brought rows from outside the table, and its time if the query reads anything but files and that table (`OutsideRows`). `ProgramRows` has two rules for the new files of those partitions.

- A file that is older than such a save is refused, because the program may have read it and changed every row.
- A later file is refused if it has any row that a program saved there. All rows are compared, so this finds a file that was copied, written again or extended, and does not depend on clocks.

A new day's folder needs no option, and nor does a late file with new rows. A query that reads only its own table, such as a cleaning `INSERT OVERWRITE`, raises no doubt. The saves of earlier releases count for all partitions.

**Rejected.** Recording every folder that the program has read misses `pandas.read_csv` and `open`. Times alone miss a source that was made anew, and rows alone miss a program that cleans them.

**Limit.** If a program changed every row of a file, and the file was then written again or belongs to another partition than those rows, nothing connects the two. [The first case is now refused too](append-doubles-rows-that-moved-and-changed.md).

**Test.** `SafeAppendTest.aFileThatIsOlderThanAProgramsSaveIsRefusedThoughItsRowsDiffer` and `aLaterFileIsRefusedOnlyIfItHasARowThatAProgramSaved`. `TableChangesTest.norThoseWhoseRowsItSavedByADetour` runs real programs. Each was seen to fail without the fix.

**Cost.** A segment's record has a new field, and a save into a partitioned table reads its partition columns once more. An append to a partition with such rows reads its files once more, and fetches the segments that have them, as a sync does.
Each shard does so by itself, and a table without partition columns is one partition. `--confirm-new` skips that. It is also needed for an unrelated file that is older than the save, or that shares a row with it by chance.
