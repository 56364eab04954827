# A command of an earlier release could write if it kept its session through an upgrade

**Found by:** a review of the fixes to the operator's tools.

**How it showed.** It was found by reading. An external ZooKeeper keeps the session of a slow `load` alive while all the nodes are upgraded.

**Cause.** Earlier releases meet the notice of an upgrade only when they open a session.

**Fix.** In every release, each write begins by changing or creating a receipt in `/receipts`. The upgrade empties that folder, and its transaction takes away the right to create anything there. This release keeps its receipts in `/write-receipts`.

**Test.** `MixedReleasesTest.aCommandThatKeepsItsSessionThroughTheUpgradeCanWriteNothing`. The failure was seen without the fix.

**Tried or rejected.** If the folder were only deleted, the old command would take each failure for a conflict and try again.

**Cost.** The earlier release words this refusal as if the pool had another secret.
