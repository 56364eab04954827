# An append to an external table registered the files that a failed job of 0.4.0 left

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** A job of release 0.4.0 or of another pool appended to a new partition, and stopped before it had registered it. The append was given again, and the table had each row twice. [Managed tables were safe](append-doubles-beside-files-of-its-own-process.md).

**Cause.** In an external table, only files with the mark of one of this pool's tries counted as left over.

**Fix.** A file also counts if it is named as Spark names an insert's. Stock Spark was run with tables of each format: an insert's counter is `.c000`, or, through a Hive SerDe, `-c000` with no format after it. A save to the partition's own path gives `-c000.csv` or the like, and other tools have other names. Those are deliveries, and still join the table.

**Not chosen.** Refusing every file, as in a managed table, would stop the nights that append beside another tool's deliveries. A mark of a complete job proves nothing, since a program may have caught the failure.

**Test.** `UnregisteredFilesTest.norDoesTheProcessThatLeftThemAndAManagedTableNeedsNoMarks`, with its table `fines`, which had 8 rows for 4 without the fix. `InsertedFileNamesTest` has the names.

**Cost.** A dropped partition's files have the same names, as do those of a save with `partitionBy` and of `INSERT OVERWRITE DIRECTORY` in Hive's formats. An append beside them is refused after 20 s, until the partition is added or they are deleted. Spark would make them part of the table. What a failed job of another engine, such as Hive, has left still counts as a delivery.
