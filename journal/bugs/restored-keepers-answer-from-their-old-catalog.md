# After a restore of only the keepers, the pool answered from their old catalog

**Found by** the testing of the operator's tools.

**How it showed.** The three keepers of five nodes were restored from a backup that lacked a confirmed append. The two other nodes refused the catalog and ended. The pool took jobs, and a query lacked the append.

**Cause.** A witness that noticed only ended itself. Unless it was a keeper, nobody learned why.

**Fix.** It first disputes the catalog, in the record of `CatalogAcceptance`. `Pool.connect` then fails for every command, driver and program, and `Witnesses.confirm` for those that are connected already. `--accept-catalog` clears the mark.
Only a missing change that the node's own folder has witnessed counts. A node that was away during an acceptance, or a data disk that returns late, must not stop a pool whose operator has decided.
The first version excused the nodes that had not joined since. A backup of a running pool lists its old members as live, so the test failed, and the acceptance now notes each node's stamp.

**Not built.** The pool still answers between the start of the keepers and that of the first such witness. Waiting for one at every cold start would close that gap, but a pool whose few witnesses were down could then not start at all.

**Tests.** `WrongCatalogTest.nothingUsesABackupOfTheKeepersWholeFolderOnceAWitnessHasSeenIt`.

**Cost.** One small read of ZooKeeper for each connection and each confirmation. The record has two more fields.
