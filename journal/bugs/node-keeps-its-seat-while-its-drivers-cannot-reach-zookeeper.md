# A node kept its pod although none of its drivers could reach ZooKeeper

**How it showed.** The driver's node began to lose its large packets. No job advanced for the five minutes that the fault lasted, and none failed.

**Found by.** `carpool chaos --seed 8101 --python PYTHON --only one_way,partial_partition,partition,large_packet_loss --on leader`, in one of 43 faults.

**Cause.** The driver's connections to ZooKeeper and to its executors stalled. Its pings are small, so it saw no reason to hand over, and the daemon's own session lived on, so the node kept its seat.
The driver ended after a minute without ZooKeeper. A node resigns after three failures in a row, but a driver that has lasted a minute clears that count. So the node started one driver after another.

**Fix.** A node resigns when a driver that has lasted a minute ends for want of ZooKeeper. The check of full-size packets then keeps it from winning the next election.
That alone was not enough. The resignation was slow to reach ZooKeeper, and the node stood again meanwhile, and took the seat for one that an earlier daemon had left. It now leaves a seat that its own session holds.

**Test.** `SupervisorTest.aNodeResignsIfItsDriverHasWaitedForZooKeeperInVain`, and `CandidacyTest.aNodeThatStandsAgainDoesNotTakeOverTheSeatThatItIsGivingUp`.

**Cost.** The pod still stands still for that minute, and for up to another until the resignation gets through. A driver that was deposed, or whose disk failed, is now replaced by an election, which takes a few seconds more than a restart on the same node.
