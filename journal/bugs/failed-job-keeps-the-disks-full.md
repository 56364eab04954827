# A job that failed on full disks kept them full

**How it showed.** A runaway query filled the disks and failed. The next load was refused, even with every table dropped.

**Cause.** The failed job's stages counted against the disk's budget, and nothing evicted them.

**Fix.** [Unused stages](../stage-cache.md) count as free space, and `Disk` evicts the oldest when anything needs the room. The report of a rerun says when and why its maps were given up.

**Test.** `UnusedStagesTest.unusedStagesMakeRoomForJobsAndLoadsAndTheRerunSaysSo`, `DiskTest` and `StageCacheTest`.

**Cost.** The shuffle's protocol has a new request, `SweepStages`. A write that needs room waits for a stage's folder to be deleted.
