# A new run appended beside the unregistered files of a failed try

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** An append to a new partition of a lake's table stopped before the metastore had the partition, so a query showed no rows. With `--forget-writes`, a script and a program both appended again, and exited with 0. That registers the first try's files too.

**Cause.** Only a resumed script knew of the earlier try's files.

**Fix.** Each file's name now has a mark of its try, and a job's record keeps the ids of its last 100 failed tries. Just before an append commits, `UnregisteredFiles` looks at the partitions that it writes. If one is unregistered, and has a file of any job's failed try, the append fails and says how to keep or remove those files.

**Not chosen.** Refusing any file in an unregistered folder needs no record, but would stop two live appends to one new partition, and appends that Spark allows in external tables. Deleting the files would be a guess.

**Test.** `UnregisteredFilesTest.noLaterRunAppendsBesideFilesThatNoQueryShows` and `norDoesAProgram`. Both were seen to fail without the fix.

**Cost.** An append asks the file system once for each partition that it writes, and the metastore once for each whose folder exists. This was not timed. A restartable program that is stopped at this point now fails in its next try.

**What it does not cover.** Files that 0.4.0 or another pool left have no known mark. [A later fix](append-doubles-beside-files-of-its-own-process.md) covers them in managed tables.
