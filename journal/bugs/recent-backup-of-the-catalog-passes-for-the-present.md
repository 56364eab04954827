# A recent backup of every keeper's folder passed for the present catalog

**How it showed.** Every keeper's folder was restored from a backup that lacked only the last few seconds, or only a drop. `up` succeeded with the older catalog.

**Cause.** Only the nodes' stamps show that a catalog has gone back in time, and a node raised its stamp after a change had been confirmed, or never.

**Fix.** Between a change and its confirmation, `Witnesses` asks the keepers' daemons and three other nodes to raise their stamps, and waits for all but one of each group.
ZooKeeper orders those stamps after the change, so a backup that lacks it lacks them. A stamp reaches ZooKeeper before it reaches the node's folder, so a sound catalog is never refused.
This covers loads, shards, drops and every other change to tables, submissions, `cancel`, changes of nodes, that a program has begun, each new entry in its list of writes, and a job's completion before `run` prints it.

If the groups take over 5 s, one witness is enough. If no node can write for a minute, the command fails and says that ZooKeeper has the change.

**Rejected.** One counter for the whole pool, which nodes would only write down: a restored catalog overtakes it while the witnesses are away. Asking every node: a pool of 600 would make 600 writes for each change.

**Limits.**
- The driver asks just after it has ended a job, so `status` can show a job that nobody waits for as complete a few milliseconds before it has witnesses.
- The keepers' daemons end ZooKeeper's quorum when they refuse. With an external ZooKeeper, or if the keepers' whole disks go back, the other witnesses refuse, and [say so in the catalog](restored-keepers-answer-from-their-old-catalog.md). Nodes on further machines
  refuse only if their own stamps are newer, which takes them some seconds after a change to their files.

**Tests.** `WrongCatalogTest` in `node`: `aBackupThatLacksOnlyADrop…`, `whatUsersRelyOn…` and `nodesThatCannotWrite…`.

**Cost.** Each such change takes up to six calls, each with a small write to ZooKeeper and a synced file. `drop`, `run` and `cancel` now connect to nodes. The daemons have a new service, number 13. No stored format changed.
