# One bad disk kept `up` from starting any node

**How it showed.** With the pool down and one node's disk read-only, `up` failed with a bare `IOException` and stopped the sound nodes again.

**Cause.** `Startup` took any node's failure for the pool's. So did its limit of five minutes, even if one node was only still fetching its copies.

**Fix.** For a pool that has run before, `up` names each node that cannot start, with the reason, and succeeds once the rest take jobs. After five minutes it leaves everything running if any pod takes jobs. `--force-quorum` passes over a keeper whose folder cannot be written, and `up` suggests that option when a failed keeper leaves ZooKeeper without a quorum. A node that finds the wrong catalog still stops them all, since the others may not be able to tell.

**A hole in the first fix.** `up --accept-catalog` still failed with a bare `IOException`, since it writes its permission into every node's folder. It now names the node and passes over it.

**Test.** `PoolLifeTest.upCarriesOnWithoutANodeThatCannotStart` and `LocalPoolTest.aFolderThatCannotBeWrittenDoesNotKeepTheOthersFromAcceptingACatalog`. No test waits out the five minutes.

**Cost.** `up` can exit with 0 while a node is down, so a script that needs every node should ask `carpool status`. A daemon that refuses the catalog exits with 78.
