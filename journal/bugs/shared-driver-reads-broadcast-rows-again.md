# With a shared driver, a broadcast's rows crossed the link twice

**How it showed.** With `--share-executors`, a broadcast join sent 6.3 MB for a computed 2.9.

**Cause.** A crew's driver has no node of its own. The rows were sent to some node, and the driver then read them from there by calls across the link.

**Fix.** A crew is on the host of all its nodes, so its driver reads and verifies that node's files directly, as its executor does. The same path serves subqueries, range samples and a program's `collect`.

**What was tried or rejected.** Adding the second hop to the computed load would have met the bound without saving a byte.

**Test.** `SharesTest.aSharedDriverGetsTheRowsOfABroadcastWithoutSendingThemAgain`.

**Cost.** None. A driver whose own node has failed still reads from another node across the link.
