# Open: A job that shared a scan maps again when it is run again by itself

**How it shows.** Two jobs of a night shuffle one table by the same key, and one fails after the maps. It is mended and run by itself, and maps the whole table again. That costs time, and its answer is right.

**Found by.** A reviewer, by reading the code.

**Cause.** `SharedScans` makes one stage of the columns and the filters of all the jobs that share it. A job that is planned by itself has another stage, with another fingerprint.

**State.** Open, and no fix has been tried. The rerun could be planned with its earlier companions, as a resumed night is. The journal would have to remember them for every later attempt. And if the stage had been evicted meanwhile, the job would map and send the other jobs' columns for nothing.

**For users.** Run the whole night again. Its complete SQL jobs are not repeated, and the failed one finds its maps.

**Test.** `known-bugs/run job-that-shared-a-scan-maps-again-alone` is expected to fail. [Its folder](../../known-bugs/job-that-shared-a-scan-maps-again-alone/README.md) has the full description.
