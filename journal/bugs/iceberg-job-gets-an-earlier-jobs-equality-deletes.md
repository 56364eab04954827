# After a key was widened, an Iceberg job used an earlier job's equality deletes

**Found by** testing of what the code assumes about outside systems.

**How it showed.** One job counted a table with equality deletes. The next changed its key from `int` to `bigint`, and counted the deleted rows too.

**Cause.** Iceberg keeps a delete file's rows in a static cache of each executor, with the types of the query that first read them. Jobs with the same libraries share executors, so that cache outlived its job. A fill of the lake's cache could have stored such rows for good.

**Fix.** Every query runs with `spark.sql.iceberg.executor-cache.delete-files.enabled=false` (`KnownLibraries.NeededSettings`), and so does every fill. The lake's copies have new names, so none that an earlier release made is read, and a table's next fill drops them. Clearing Iceberg's cache between jobs was rejected, since jobs overlap and one program can widen a key itself.

**Test.** `TableFormatCacheTest.noJobGetsTheDeletesThatAnotherHasReadWithANarrowerKey` and `CopyStoreTest.noCopyOfRelease060IsFound`.

**Cost.** A delete file that applies to several tasks is read by each, and not once by each executor. That was not measured. A table without delete files pays nothing, and a cached one pays only in its fill. Each cached table is copied once more after the upgrade.
