# A pool that was pointed at an empty ZooKeeper deleted its data

**How it showed.** After `pool.json` was changed to name another ZooKeeper, the pool started as if new. The next load made the nodes delete all older chunks.
Keepers whose disks were not mounted, or were restored from a backup, did the same.

**Cause.** A catalog had no identity, and a client made a fresh one wherever it found none.

**Fix.** The first node to join gives the catalog a random id (`CatalogIdentity`), which every node's folder and the pool's folder note. Each node also
raises a count of its own in the catalog when it starts and when it stores blobs, and then notes that too. A node that meets another id, or a lower count, neither joins nor deletes,
and ends with a message (`CatalogGuard`). It checks again before each review of its store. Commands refuse another id as well.
`carpool up --accept-catalog` is the operator's way to go on with such a catalog. If that command is killed, the next one that starts nodes withdraws the permission,
which at first stayed in the nodes' folders and let them accept any catalog at a later start.

**Tests.** `WrongCatalogTest`, with an empty catalog, a backup and another pool's, and `LocalPoolTest.thePermissionToAcceptACatalogDoesNotOutlastACommandThatWasKilled`.

**Not chosen.** Remembering the last zxid fails, because a backup's zxids overtake the lost ones after a few elections. One count for the whole pool fails too:
nodes that were restored along with the catalog would raise it.

**Cost.** A write to ZooKeeper and a synced file at each node's start, and at most four a second in the whole pool while blobs are stored. A node notices
a backup only if it has raised its count since, which takes a second in a small pool and 150 s with 600 nodes.
