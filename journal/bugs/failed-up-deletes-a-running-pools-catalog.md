# A refused `up` deleted a running pool's catalog

**How it showed.** A pool file gave each node a `dir`. Someone repeated `carpool up --pool pool.toml` with another pool folder. It failed with
"a is already running", and after its next restart the real pool had no tables.

**Cause.** `up` took the pool for new, and after a failure deleted `zookeeper/` in every node's folder. Nothing in a folder said whose it was.

**Fix.** A daemon labels its folder with the pool's id and its own (`NodeFolder`, the file `identity`). `up` and `init` refuse to make a pool on a folder that has
another label, or data without a label, before they write anything. A failed first `up` removes only the files that it created and the folders that carry
its own label, and nothing at all once a node holds a blob. The folders above a new node's or pool's folder are now synced too.

**Tests.** `LocalPoolTest.aNewPoolIsNotMadeOnTheDisksOfAnother` and `aFailedStartRemovesOnlyWhatItMade`.

**Cost.** One more file in each node's folder. To reuse a disk for a new pool, the operator must empty it.
