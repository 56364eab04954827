# A run waited without end once a crew had been killed

**How it showed.** On a pool with `--share-executors`, the crew's process group was killed. `carpool run` was still waiting 270 s later, and `status` said that the pool takes jobs.

**Found by.** Testing of the coded shuffle on pairs, wide pods, several pods and racks.

**Cause.** A driver's address is a persistent record that says whether it is ready. Only a successor removes it, and a crew has none. The same held for a pod of which all nodes were gone.

**Fix.** A driver already had an ephemeral node for each pod that it drives, which only the leader read. `run` now goes by those nodes, and `Membership.drivers` reports a driver as ready only while its pod has one. So `run` exits with 3 after three minutes, and `status` says that no driver is ready.

**Not done.** Nothing starts a crew whose own daemon was killed, except `carpool up`. The dashboard still names it as the pod's driver.

**Test.** `MembershipTest.aDriverIsReadyOnlyWhileItsProcessLives`, which was seen to fail without the fix.

**Cost.** `status` and `up` read one more folder of ZooKeeper's, and `run` reads less.
