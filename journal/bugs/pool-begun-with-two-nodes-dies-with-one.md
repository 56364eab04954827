# A pool that began with two nodes died with one of them

**How it showed.** Such a pool had one keeper, however many nodes were added. When that node lost its disk, every table and output was gone.

**Cause.** `PoolSpec.chooseKeepers` chose one keeper for two nodes, and `Lineup` could exchange keepers but not add any.

**Fix.** Both nodes of a new pool of two are keepers. `Lineup.addKeeper` adds one at a time, and `add`, `drain`, `replace`, `racks` and `up` do so until the pool has three. So a pool
of an earlier release gets its keepers at its first `carpool up`, and `status` and `doctor` warn until then. A new keeper starts like any with an empty disk, and serves only once the
others have restarted with the new list. A lone keeper that is drained is first given a second.

**Tests.** `KeeperChangeTest.aSecondKeeperKeepsTheCatalogWhenTheFirstLosesItsDisk`, `RacksTest.aPoolOfTwoNodesKeepsZooKeeperOnBoth` and `GrowingPoolTest`.

**Cost.** A pool of two nodes now stops while either is down, where it used to answer `get` without the one that was no keeper. A node that it has lost for good must be started again,
with an empty folder at the same address, before it can be replaced. Each new keeper interrupts ZooKeeper for a few seconds, and if the second fails just then, until it is back.
