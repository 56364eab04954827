# When a node's only data disk hung, jobs and loads waited for it

**Found by.** Testing of the operator's tools.

**How it showed.** One of four nodes had its only data folder on a disk that hung. Minutes later a tiny job and a load still waited, and 12 files had one readable copy.

**Cause.** `DiskWatchdog` probed only the node's own folder. `DiskMonitor` did not probe a single data folder, and counted nothing while all were silent. So the daemon kept giving signs of life.

**Fix.** `DiskMonitor` always probes the listed folders. If one has not answered for two minutes and no other could take its place, the daemon says so and ends.
Opening a new set of folders, which can hang too, no longer stops the probes. For a node without `data_dirs`, `DiskWatchdog` also syncs any subfolder that is on another disk.

**Test.** `DiskMonitorTest.aHungFolderThatNoOtherCanReplaceIsReportedAfterTwoMinutes`. The failure was seen without the fix.

**Cost.** One synced byte every two seconds on a node with one data folder. Jobs still wait for those two minutes.
