# One unrelated query deleted a failed job's finished maps

**How it showed.** A job failed in its reducer. After any other `run`, its rerun mapped everything again. So did the rerun of a cancelled job.

**Cause.** An idle pod kept only the stages of the last night's failed jobs. A job that completed also deleted a stage that a failed job had in common with it.

**Fix.** [Stage files are a cache](../stage-cache.md), kept for a day after their last use. A completed job leaves the stages that a failed job's record names.

**Test.** `UnusedStagesTest.aFailedJobsMapsOutlastOtherNightsAndAnotherJobWithTheSameStage`.

**Cost.** Disks hold more between nights. If a streaming job's mapper reads something outside the pool that has changed, `--again` is now needed for a day, and also after a cancellation.

**Left.** A job that shared a scan has other stages when it is run again alone, and maps again.
