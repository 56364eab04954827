# A keeper that crashed during a handover stopped the pool for good

**How it showed.** During the drain of one keeper, another crashed before it had heard of the change. After its restart ZooKeeper never formed a quorum again.

**Cause.** The restarted keeper had the old list of keepers, so it and the others would not answer each other. The new list reached it only through ZooKeeper, which was waiting for it.

**Fix.** A keeper that does not serve compares its description of the pool with those of the other keepers' daemons every second, and the newer replaces the older on either side (`KeeperGossip`).
That also reaches a new keeper that missed the change, and one whose full disk kept an old `pool.json`.

**Test.** `KeeperChangeTest.keepersThatMissedAChangeLearnOfItWithoutAQuorum`.

**Not chosen.** The keepers' status port could have carried the list, but it is closed on a node that does not yet know that it is a keeper, and on one that has just ceased to be.

**Cost.** Daemons answer one more kind of call. It is made only while a keeper is in no quorum.
