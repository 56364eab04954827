# A job that shared a scan mapped again when it was run again by itself

**How it showed.** Two jobs of a night shuffled one table by the same key, and one failed after the maps. It was mended and run by itself, and mapped the whole table again. Its answer was right.

**Found by.** A reviewer, by reading the code.

**Cause.** `SharedScans` makes one stage of the columns and the filters of all the jobs that share it. A job that is planned by itself has another stage, with another fingerprint.

**First fix.** A driver remembers the night of each job that failed or was cancelled (`Lenders`). It lays the rerun out with those companions if that gives exactly the stage that they ran. A new driver still did not know them.

**Second fix.** When a job starts, its record gets the ids of its shared scans and the night that shaped them (`SharedStages`). The journal already keeps the last 100 nights with their jobs' text, so a new driver plans that night again and offers it in the same way. It does so only within the day for which map outputs are kept, and if one of the job's tables is unchanged.

Since [indexes](../indexes.md), this is the only way: `Lenders` is gone.

**What was rejected.** Searching the history for the job's last shared run needs no new field. But nothing would show whether the scan comes out as it ran. After an append, a job would have given up its own finished maps for a wider scan that no node has.

**Tests.** `aFailedJobFindsTheScanThatItSharedWhenItRunsAlone` and `aFailedJobFindsTheScanThatItSharedUnderEachLaterDriver` in `NightRunnerTest`. The second fails without the second fix. The script that showed the bug on a real pool, across `down` and `up`, now runs no map.

**Cost.** A job's record has one more field, which older records lack. The rerun waits while its former companions are planned. It maps their columns for nothing if the nodes have evicted the stage early. If a companion can no longer be planned as it was, as after its table was dropped, the job still maps again.
