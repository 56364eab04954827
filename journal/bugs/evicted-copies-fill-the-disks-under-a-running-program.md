# Evicted copies filled the disks under a running program

**Found by** testing of what the code assumes about outside systems.

**How it showed.** A program read 14 listed tables of 16 MB on two disks of 200 MB, and failed because a disk was full.

**Cause.** `CacheRoom` counted only the copies in the catalog. The nodes keep a dropped chunk until every job that was unfinished at the time has ended, so that program's evictions freed nothing.

**Fix.** Each drop is recorded in the table's `LakeUse`, with its bytes and those jobs, and counts against the cache until they have ended. A fill that has no room until then evicts what it will need, and its query reads in place. Letting nodes delete such chunks at once was rejected, since the running jobs would then have to make them again.

**A first attempt** also evicted copies that the running night had just made. That freed nothing, so a night with more listed tables than room ended with no copy at all. `LakeCacheRoomTest` showed it. Such copies now stay.

**Test.** `CopyStoreTest.anEvictedCopyCountsUntilTheJobsThatMayReadItHaveEnded`.

**Cost.** In a full cache, a new table is copied only by a job that starts after the evicting night's jobs have ended. `LakeUse` has a new field, which earlier records lack.
