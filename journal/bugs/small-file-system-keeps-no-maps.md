# A node on a small file system kept no finished maps for a rerun

**How it showed.** Each node had a file system of 1 GB, which was nearly empty. After a failed reducer, a lost driver or a restart of the pool, a job ran all its maps again.

**Cause.** `Disk` evicted unused stages while the file system had less than four reserves free, which can be 1 GB. A file system of that size never has so much.

**Fix.** The headroom is at most one reserve and a quarter of the file system. Nothing changes on a file system of 3 GB or more.

**Test.** `DiskTest.cachedFilesStayOnASmallFileSystemUntilItIsHalfFull`.

**Cost.** On a small file system, a sudden spill has less room before the node evicts its unused stages.
