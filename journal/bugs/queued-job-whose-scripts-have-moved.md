# A queued job was thought to fail if both holders of its scripts were drained

**Found by.** Reading [the page on changing a pool](../changing-pool.md), which listed it as not handled.

**How it showed.** It did not. On seven nodes, a streaming job and a program each had 12 files, and waited for another job. Both holders of one file were killed in turn.
Both jobs completed, in one run in which those nodes were drained, and in one in which they were only left to the repair.

**Cause.** The page was out of date. `ReplicaLocator` looks a job's files up again when it starts, and `MovedFiles` does so while it runs.

**Fix.** Only the page was changed.

**Test.** `PodsTest.aQueuedJobKeepsItsScriptWhenBothHoldersAreDrained`, in `node`, shows that the files and their record move.
