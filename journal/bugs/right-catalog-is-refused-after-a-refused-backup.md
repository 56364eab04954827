# The pool's own catalog was refused after a backup had been tried

**How it showed.** A node was down during a `drop`. The keepers' folders were replaced by a backup from before it, which `up` rightly refused. With the pool's own catalog back, that node refused it as too old.

**Found by.** A tester of the fix for [a recent backup](recent-backup-of-the-catalog-passes-for-the-present.md).

**Cause.** A node that has not witnessed a change cannot tell that a backup lacks it. It joined the backup before the keepers refused, and raised its stamp there: once on joining, and again when it first saw its files.

**Fix.** A node no longer raises its stamp on joining a catalog that its folder already names. It raises none of its own accord until most of the keepers' daemons have accepted the catalog too.
With an external ZooKeeper it waits for most of the pool's first three nodes, which are witnesses there, unless it has stored a blob.

**Limits.** If the keepers' whole disks go back, no keeper's daemon refuses. A node that goes on with such a backup [takes the newer catalog back](two-nodes-that-were-down-refuse-the-right-catalog.md), unless it has stored a new file or witnessed a change under the backup.

**Test.** `WrongCatalogTest.theRightCatalogIsTakenBackByANodeThatCouldNotTellTheBackupFromIt` and `theRightCatalogIsTakenBackAfterAnExternalZooKeeperWasRestoredFromABackup`.

**Cost.** A node that has started asks each keeper once a second, until most have caught up.
