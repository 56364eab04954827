# A save to a local path failed while `add` waited for a pool's second machine

**How it showed.** The save waited for two minutes, and failed with "no other machine has answered whether it shares that folder".

**Found by.** A tester of the operator's tools.

**Cause.** `SharedFolders` counted the machine of a node that had never joined. [The fix for jobs and loads](jobs-fail-while-add-waits-for-a-second-machine.md) had left it out.

**Fix.** It counts only the nodes that have joined.

**Test.** `SharedFoldersTest.aMachineWhoseNodeHasNeverJoinedIsNotWaitedFor`.

**Cost.** None. As before, a save that began on one machine is not checked again when a second joins.
