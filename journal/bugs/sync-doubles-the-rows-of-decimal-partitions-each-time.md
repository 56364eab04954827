# Every sync added the rows of a `DECIMAL` partition again

**Found by** testing of the operator's tools.

**How it showed.** Folders `vat=7.5` and `vat=19` were loaded as `DECIMAL(4,2)`. Each later sync of the unchanged source stored their rows once more.

**Cause.** Spark gives a folder's decimal the scale of its text, and writing a row changes that same object. So the segment recorded `vat=7.50`, and the next sync looked for `vat=7.5`. Nothing checked that a sync stores a file only once.

**Fix.** `ListedFileIndex` brings each value to its column's type. A sync also refuses to store a file that a partition which stays already has, which covers a time that is read in another zone.

**Test.** `OddFoldersTest.aDecimalIsOnePartitionWithAnyNumberOfZeros` and `aSyncDoesNotStoreAFileInASecondPartition`. Both fail on 0.6.0.

**Cost.** None. The next sync removes the copies that earlier ones added.
