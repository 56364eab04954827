# A sink lost its files if its path was relative

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** A Python data source saved with `.save("relative")`. The files went to the tasks' working folders, and the job exited with 0.

**Cause.** [The check of a sink's path](iceberg-rows-stay-on-one-machines-disk.md) covered only an absolute one. It cannot refuse a relative one beforehand, because `orders` may as well name a table or a topic.

**Fix.** The write fails if new files lie at that path when an executor's last running task of it ends (`StrandedFiles`). Its retries on that executor fail too, since a sink may pass over the files that exist.

**An attempt that failed.** At first every task judged by itself, and [every option was watched](sink-with-a-folder-option-of-its-own-loses-files.md). A task then failed for a file that its neighbour was about to move away.

**Test.** `UnsharedSinksTest`, whose case `relative` was seen to fail without the fix.

**Cost.** The tasks list the folder, if there is one. This was not timed. A refused write leaves the files that its tasks have made.
