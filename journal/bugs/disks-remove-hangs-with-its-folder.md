# `disks --remove` hung with the folder that it was to remove

**Found by** the testing of the operator's tools. No release had this bug.

**How it showed.** A node had given up a data folder that hung, and `doctor` advised `disks --remove`. That command never ended, and nor did `up --pool`.

**Cause.** To keep data out of the pool's own folders, `DataDirRules.resolve` followed the links of every folder that a command or a pool file named.

**Fix.** It now reads no disk. Only a folder that is new to the pool has its links followed, by `checkNew`, which refuses one that does not answer in 30 s.

**Cost.** None.

**Test.** `DataDirsTest.aFolderThatThePoolHasIsNotRead`, which was not run without the fix. The script that showed the bug on a real pool now passes.
