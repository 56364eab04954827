# Copies on a failed disk were never replaced

**How it showed.** One node's `blobs/` became empty and read-only while its daemon lived. Its files stayed at one copy for good, and the loss of any
other node then lost outputs.

**Cause.** The leader replaced only holders that were absent and did not answer. The node itself tried for ever to fetch onto the same disk.

**Fix.** `Mender` reports the blobs that its own disk refused, whether it is broken or full. The node then runs the leader's repair for those files, with itself
as the holder that is gone (`Replicator.replaceHolder`), and takes its chunks back once it can store them. A failure to delete garbage no longer ends the review
before that. A node that answers calls but is not a member is spared by the leader only while it has its copies, or is fetching them.

**Tests.** `DurabilityTest.aNodeWhoseDiskHasFailedIsReplacedAsAHolderAndTakesItsChunksBackLater` and `aNodeThatAnswersButNeverJoinsIsReplacedIfItLacksItsCopies`.

**Not chosen.** Ending a daemon whose disk refuses writes would also take away the copies that it can still serve, and a disk is often full only for a moment.

**Cost.** A node that starts with an empty disk and cannot reach ZooKeeper is replaced like one that is down, and takes its chunks back later.
