# An upgrade onto an older backup emptied the data disks of newer tables

**Found by** a review of the limits of [an earlier fix](restored-pool-folder-empties-the-data-disks.md).

**How it showed.** The data folders had the labels of 0.4.0, which name no catalog. The first start after the upgrade was on Monday's backup of the pool's folder. `up` succeeded, and the nodes deleted every copy of Tuesday's table.

**Cause.** `CatalogGuard` passed a label that names no catalog. It looked at the blobs only if all of a node's labels were such, and then trusted any catalog that listed one of them. A backup lists most.

**Fix.** One rule now holds for each folder by itself, whether it is there at the start or is mounted later. The blobs that it has before its first stamp are spared until they have been looked up in the catalog. Those that it does not list go into `UnknownBlobs`, and are never deleted.
The list is synced before any label is stamped. A blob leaves it once a catalog lists it on that node. `doctor` names the nodes that keep such files.

**Rejected.** Refusing to join. Real garbage, such as a failed load's, looks the same, so many sound upgrades would need `--accept-catalog`, which deletes just what is in doubt.

**Cost.** Garbage that such a folder had at the upgrade stays until the operator deletes the list. The node reads the whole inventory once.

**Limits.** The list is in the node's own folder. If that is lost as well, the kept files are collected. The right backup, if it is restored after the disks were stamped by the wrong one, needs `--accept-catalog`.

**Test.** `WrongCatalogTest.unstampedDataDisksKeepWhatABackupDoesNotList` and `anUnlabelledFolderKeepsTheFilesThatTheCatalogDoesNotList`. Both failed without the fix. The second used to demand the deletion.
