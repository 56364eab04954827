# A keeper that was reverted to a snapshot lost a confirmed load

**Found by.** Testing of the operator's tools.

**How it showed.** Keeper B was down, and A's disk was snapshotted. A and C confirmed a load. C went down, A was reverted, and A and B started. They served without the table, and C then overwrote its own good log.

**Cause.** `DiskVerifier` trusted a disk whose inodes and notes were as it had left them, unless another keeper had seen a longer log there. A block snapshot keeps all of those, and B had seen nothing.

**Fix.** A keeper that starts trusts nothing on its own disk. It votes only after it has heard from all other keepers, or from a leader and enough followers to be a serving majority without it, and has caught up (`Admission`).
Those have been running since they last caught up, which makes them witnesses that no snapshot of a disk can take back. `DiskVerifier`, `DiskMarker` and `SeenDisks` are gone.

**Rejected.** Two witnesses that prove nothing:

- Asking the other nodes for their stamps. A change is confirmed by whichever nodes are up, so the two keepers may be its only witnesses. A node that answers later cannot tell whether it was cut off at the time.
  To be a proof, every change would have to wait for a node that is no keeper, and a pool of four would confirm nothing with two nodes down.
- Trusting a keeper that has run all along, as B might have. It cannot tell a failed pair from a pair that has gone on without it.

**Limits.** A virtual machine that is resumed with its old memory does not start its keeper again, and no program in it can tell that it went back.

**Test.** `ServerRestartTest.aFolderThatWentBackInPlaceWaitsForTheServerWithTheWrite`, with `BLOCK_SNAPSHOT`. The tests that asked two of three keepers to go on by themselves after a restart now ask them to wait, and `ZooKeeperFaultsTest` gives `--force-quorum`.

**Cost.** Availability, as in 0.3.0. While one of three keepers is down, a restart of another stops the pool until the first is back, or until the operator gives `up --force-quorum`.
Five keepers bear one that is down and one restart, but not two restarts at once or two that are down. A start of the whole pool needs every keeper. The keepers' status messages changed, and a commit on several keepers takes one sync less.
