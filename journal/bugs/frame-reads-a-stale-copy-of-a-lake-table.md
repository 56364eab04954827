# A DataFrame that was used again read a stale copy of a lake's table

**Found by** testing of clients and connectors.

**How it showed.** With `--cache`, a frame's `collect()` and its RDD gave the old rows after the table's file had been corrected in place.

**Cause.** `LakeCache` checked the files' versions only when a query was optimised, and a frame keeps its plan.

**Fix.** `FileTables`, which already checks its own copies at each action, now watches the lake's too. If a file has changed or gone, Spark's own readers read the files as they were listed.

**Test.** `LakeCacheTest.aFrameThatIsUsedAgainReadsNoStaleCopy`. It was seen to fail without the fix.

**Cost.** A program looks up the versions of a cached table's files again at each action. SQL scripts do not, since they run each plan at once.
