# A disk from another pool replaced this pool's catalog

**How it showed.** `carpool replace small1 fresh --data DISK` reused a disk of a trial pool. After a restart the pool listed the trial's tables, and the
nodes deleted the real chunks.

**Cause.** Nothing tied a keeper's log to a pool. The foreign log had a higher epoch, so it counted as ahead, won the election, and was copied to the others.

**Fix.** `add`, `replace` and the daemon refuse a folder that is labelled as another pool's or another node's. Only a retired node's folder may be reused.
For folders without a label, each keeper's `Position` now has an origin: the moment when the pool's root was created, which old logs have too. A keeper with another
origin counts as one that does not answer. If the other two agree, it stops with a message, and its folder stays as it is.
Another pool's list of nodes never replaces `pool.json`.
A node without a label deletes the blobs that it found only if the catalog lists some of them on that node. Otherwise it keeps them (`unknown-blobs`), except for those that
the catalog later lists on it. At first it kept these too, so a node that was away during an upgrade, and took its chunks back, never freed their space.

**Tests.** `KeeperTest.anotherPoolsLogIsRefusedHoweverFarItGoes`; in `WrongCatalogTest`, `aNodeRefusesTheFolderOfAnotherPoolOrNode`,
`anUnlabelledFolderIsCollectedOnlyByACatalogThatListsSomeOfItsFiles` and `aKeptFileIsCollectedLikeAnyOtherOnceTheCatalogHasListedItOnItsNode`.

**Not chosen.** Refusing every unlabelled folder whose blobs are all unlisted would stop the upgrade of a pool that had just dropped a table.

**Cost.** The keepers' status message is 8 bytes longer. After an upgrade, a node that held only garbage keeps it until the operator says otherwise.
