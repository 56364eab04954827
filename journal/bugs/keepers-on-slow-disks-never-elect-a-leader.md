# Keepers whose disks were busy lost their leader, and could not elect another

**How it showed.** Each sync in the keepers' folders took a second. After one write had stalled for six, the pool did not answer for as long as the disks stayed busy.

**Found by.** Testing of the limits.

**Cause.** Each step of an election synced every file of the keeper and four folders, one after another. That outlasted ZooKeeper's 20 s for the step, and each attempt left more files.

**Fix.** `ZooKeeperFolder.sync` starts all those syncs at once, and returns when all have ended. The same files are durable at the same points, and no limit has changed, so the argument for restarts is untouched. After the same stall a change to the catalog now took 26 s.

**Rejected.** Syncing only the files that have changed. ZooKeeper writes into logs that it has already lengthened, and a file's time is too coarse to prove that nothing was written. Longer limits, since those once weakened the argument for restarts.

**Not done.** This relies on the device serving syncs that wait together with one flush, as the script's model of it does. It was not tried on a real busy disk. A leader is still lost when one write takes 4 s, and commands still blame the network.

**Test.** `ZooKeeperFolderTest.noSyncOfAFileOrFolderWaitsForAnother`, which was seen to fail with the syncs made in turn.

**Cost.** A thread for each file, for the length of a sync.
