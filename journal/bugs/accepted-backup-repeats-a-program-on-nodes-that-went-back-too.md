# An accepted backup ran a complete program again, if the nodes had gone back too

**Found by** trying the limit that [the first fix](accepted-catalog-runs-a-complete-program-again.md) had named.

**How it showed.** A pool's whole folder was backed up while a program was queued. The program then appended a row to a path outside the pool. After the backup was restored and accepted, the pool appended the row again.

**Cause.** A node failed the unfinished programs only if the catalog lacked one of its stamps. These nodes' stamps had gone back with the catalog.

**Fix.** The option itself says that the catalog may be old, so the first node that accepts it always fails them (`CatalogAcceptance`). It also records the nodes that have yet to join. One of those that accepts later fails nothing, so the programs that were submitted in between go on.

**A race in the first version.** A node that had joined just before the acceptance stayed on that list, so its acceptance of a later backup failed nothing. The accepting node now strikes off all members, and each node strikes itself off once it is a member, which covers both orders.

**Not chosen.** A record of the nodes that *have* accepted looks simpler. But a backup holds that record too, and a node that had joined without the option would take a second restore for the rest of the first.

**Tests.** `WrongCatalogTest.theProgramsThatAnAcceptedBackupListsAsUnfinishedAreNotRun` was seen to fail without the fix. It used to expect that a catalog with all the node's stamps keeps its programs, which was the bug. `aNodeThatAcceptsLaterFailsNoNewerProgramUnlessItHasJoinedSince` covers the record.

**Cost.** `--accept-catalog` on a catalog that was not old fails its unfinished programs too. Each node reads one more document when it joins.

**Limits.** Nothing can tell that a whole pool has gone back, so a restore of all its folders needs the option. If a node was down from one acceptance until the backup, and is the first to accept that backup, the programs fail only when the second node does.
