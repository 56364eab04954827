# Open: A job that shared a scan maps again when it is run again by itself under another driver

**How it shows.** Two jobs of a night shuffle one table by the same key, and one fails after the maps. It is mended and run by itself, and maps the whole table again. That costs time, and its answer is right.

**Found by.** A reviewer, by reading the code.

**Cause.** `SharedScans` makes one stage of the columns and the filters of all the jobs that share it. A job that is planned by itself has another stage, with another fingerprint.

**What was fixed.** A driver remembers the night of each job that failed or was cancelled, for as long as its map outputs are kept (`Lenders`). It lays the rerun out with those companions if that gives exactly the stage that they ran,
as it already did for kept runs. `NightRunnerTest.aFailedJobFindsTheScanThatItSharedWhenItRunsAlone` shows it. The cost is that a job maps its companions' columns for nothing if a node has evicted the stage early.

**What is left.** A new driver does not know the companions. The journal would have to keep their text and the failed job's earlier text for every later attempt, and there was no time for that change of format.

**For users.** Run the whole night again. Its complete SQL jobs are not repeated, and the failed one finds its maps.

**Test.** `known-bugs/run job-that-shared-a-scan-maps-again-alone` is expected to fail. [Its folder](../../known-bugs/job-that-shared-a-scan-maps-again-alone/README.md) has the full description.
