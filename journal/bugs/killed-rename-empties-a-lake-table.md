# A killed rename left a lake table that answered with no rows

**Found by** testing of the clients and connectors, with a kill that was aimed at the rename.

**How it showed.** With `--metastore local`, a script was killed during `ALTER TABLE ... RENAME`. The old name then counted none of its 3,000 rows. `--repeat` failed with Spark's advice to remove the new folder, which had the only copy.

**Cause.** Without a metastore service, Hive runs in the job's process. It moves a table's folder and then commits, and it commits a partition's new name and then moves its folder. If a partition column has capitals, Spark moves that folder again, also with a service. Spark reads a missing folder as empty.

**Fix.** `Renames` leaves a hidden note in the lake while a rename runs, under a lock with a heartbeat. A job that looks the table up, lists its partitions or asks whether the other name is free finds the note. It waits for a rename that is alive, and otherwise moves the folder to the name that the metastore has. If both folders have files, or the note is another user's, it fails and says so. A note in the job's record would not do, since other jobs and other pools read the table.

**Test.** `RenamesTest`, and `LocalMetastoreTest.aQueryFindsTheRowsOfRenamesThatWereKilled`. The first was seen to fail when no note is written, and the second when none is read. The script that showed the bug with a real kill now passes.

**Cost.** Each listing of partitions makes one more call to the metastore. Without a service, a lookup of a managed table also looks for one or two files, a lookup of a missing table makes two more calls, and the renames of one database take turns. The time was not measured. The first job after a kill waits 20 s.

**Limits.** Other engines do not know the note. The kill of a metastore service needed [a second fix](metastore-killed-in-a-rename-leaves-an-empty-table.md). As in Spark, a query that has already listed its partitions when a rename begins is not held back.
