# Nodes that were down refused the right catalog after a backup had been tried

**Found by.** A tester of [the fix for one such node](right-catalog-is-refused-after-a-refused-backup.md).

**How it showed.** With an external ZooKeeper, two of a pool's first three nodes were down during a backup and a later load. The backup was restored, and the other three nodes refused it. With the pool's own catalog back, `up` failed, since a node that had been down took it for an older one.

**Cause.** The two nodes could not tell that the backup lacked a change, and raised their stamps in it. Every stamp counted alike, although those two protected nothing that the right catalog lacked.

**Fix.** A label now says which stamp the node last raised as a witness of a change. A catalog must always have reached that one. The later stamps only protect the node's blobs.
So a starting node accepts a catalog that lacks them, if that catalog lists every blob that the node has.

**Rejected.** Waiting for more nodes before stamping. Hundreds of starting nodes would poll each other, and one node that stays down would keep the others from noticing some backups.

**Limits.** A node that has stored a new file or witnessed a change under the backup still refuses the other catalog. Each then has something that the other lacks, and the operator must choose with `up --accept-catalog`.

**Test.** `WrongCatalogTest.theRightCatalogIsTakenBackByMostNodesThatMissedAChangeAndWentOnWithABackup`, and `aBackupIsRefusedByANodeThatWitnessedNothingButHasAFileThatItLacks` for what must still be refused.

**Cost.** A backup that lacks only a drop is refused by the witnesses of that drop, and no longer by other nodes as well. Labels have a new field.
