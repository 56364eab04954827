# An older backup of the pool's folder made the nodes delete newer tables from their data disks

**Found by.** Testing of the operator's tools.

**How it showed.** Three nodes had `data_dirs`. The pool's folder was restored from Monday's backup instead of Tuesday's. `up` succeeded, and the nodes deleted every copy of Tuesday's table from disks that nobody had touched.

**Cause.** `CatalogGuard` kept its stamp only in the node's own folder, beside ZooKeeper's files, so both went back together.

**Fix.** Each data folder's label now holds the stamp too (`DataFolderLabels`), with a random id for the disk. The catalog keeps a count for each disk, which is raised only while that disk is in use.
A node joins, stamps and collects only if the catalog has reached the label of every folder in use. It reads the labels again before each collection, so a disk that returns, or is mounted late, stops the node before anything is deleted.

**Rejected.** Comparing each disk with the node's one count. A node that runs on a backup while the newer disk is away raises that count past the disk's, and would then accept the disk and empty it.

**Limits.** The data folders of a 0.4.0 pool get their first stamps a few seconds after the upgrade. [Until then they keep what the catalog does not list](upgrade-onto-an-older-backup-empties-unstamped-data-disks.md).

**Test.** `WrongCatalogTest`: `dataDisksRefuseABackupOfThePoolsFolder`, `aDataDiskThatReturnsRefusesABackupWhoseStampsHaveOvertakenIt`, and for the harmless direction `aDataDiskThatIsOlderThanTheCatalogCatchesUp`.

**Cost.** A stamp syncs one small file on each data disk, side by side, and waits for them for 2 s at most. Labels and stamps have new fields, and the earlier forms are still read.
