# A queued job was thought to fail if both holders of its scripts were drained

**Found by:** a review of the limits that the journal states.

**How it showed.** It did not show, on a real pool or in the test.

**Cause.** The page that stated it was out of date.

**Fix.** None was needed. The files that come with a job are in the inventory, so a drain moves them like any other.

**Test.** `PodsTest.aQueuedJobKeepsItsScriptWhenBothHoldersAreDrained`, in `node`.

**Cost.** None.
