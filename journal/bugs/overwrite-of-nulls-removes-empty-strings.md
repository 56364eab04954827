# An overwrite of the partition of nulls removed the rows of the empty string

**How it showed.** A table was loaded from the folders `k=` and `k=__HIVE_DEFAULT_PARTITION__`. `INSERT OVERWRITE ... PARTITION (k = NULL)` removed the rows of both.

**Found by.** A developer, while checking programs' writes.

**Cause.** Spark saves an empty string in a partition column as a null, and the overwrite applied that rule to the table's old rows too. But a load keeps the empty string, and queries tell it from a null.

**Fix.** A named partition of nulls leaves those rows alone. A dynamic overwrite that would reach them is refused: its own empty strings have become nulls, so keeping the old rows could double them, and removing them could lose them.

**Test.** `TableChangesTest.theFolderOfTheEmptyStringIsNotThePartitionOfNulls`.

**Cost.** That refusal, also for a table in which release 0.1.0 saved empty strings. A dynamic overwrite with a null in a partition column of strings reads those columns once more.
