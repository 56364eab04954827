# While a notebook server ran, the stage files of failed jobs were never deleted

**How it showed.** With an idle `carpool connect` open, each failed job's shuffle stayed on the disks for good.

**Cause.** The driver swept only when every job of the pool was finished, and the server is an unfinished job.

**Fix.** The driver [names the stages in use](../stage-cache.md) every ten seconds, whatever is running. The others go after a day, or when a disk needs the room, and their checksums leave ZooKeeper.

**Test.** `StageCacheTest.anUnusedStageExpiresWhileOthersAreInUse`. The script that first showed the bug expected the files to go with the next night, which was
[a bug itself](rerun-maps-again-after-another-night.md). It passes with `CARPOOL_KEEP_STAGES_SECONDS=5`.

**Cost.** One small request to each node every ten seconds, also while jobs run.
