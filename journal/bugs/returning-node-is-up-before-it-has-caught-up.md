# A node that was cut off while it caught up was shown up without its chunks

**How it showed.** A node came back with an empty disk, and its network failed for 45 s while it fetched its chunks. As soon as the network was back, `status` showed it up with 0 of its 15 chunks.

**Found by.** A tester of the core.

**Cause.** A starting node gave a file up after 8 s of silence from its holders, and at once if a holder fell silent during the fetch. It could not tell their fault from its own.

**Fix.** A holder that falls silent is waited for too. After each try the node asks ZooKeeper which holders are live, so a node that is cut off waits there. It gives up on a live holder only after two minutes and three tries without progress.
That bound remains so that one holder with a hung disk cannot keep another node out for ever. What is missing then is fetched in the background, and counted in `carpool_node_missing_copies`.

**Test.** `DurabilityTest.aNodeDoesNotJoinWithoutABlobWhoseOtherHolderIsLiveButOutOfItsReach`.

**Cost.** A node that lacks a file, and cannot reach its live holders, joins after two minutes instead of 8 s.
