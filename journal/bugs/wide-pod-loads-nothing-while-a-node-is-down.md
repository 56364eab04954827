# A wide pod could store no new table while one of its nodes was down

**How it showed.** On a pod of 36 nodes with one of them killed, a plain `carpool load` ended with a `NullPointerException`, and a program's `saveAsTable` with Spark's `INTERNAL_ERROR`.

**Found by.** Testing of the coded shuffle on pairs, wide pods, several pods and racks.

**Cause.** A mirrored layout keeps a pair of which one partner is down, but only the nodes that answered had a figure for their free disk. Without `--coding`, `Storage.unplanned` read that figure for every holder. Only pods of about 35 nodes or more choose the mirrored code by themselves, and no test had one with a node down.

**Fix.** `Placement` gives a partner that is down or silent the room of the one that is up, since the two store the same chunks. Loads, syncs, shards, saves and the lake's cache all choose their layouts there. A draining node is in no pair, so it never had the fault.

**Rejected.** Guessing from the fullest disk of the pool, as `PodChoice` does for a whole pod that is down. One full node would then lower the copies of every table that is loaded while any other is away.

**Tests.** `PlacementTest.aWidePodChoosesTheMirroredCodeWhicheverNodesAreDown` and `aWidePodWithANodeDownTakesFewerCopiesIfItsDisksAreNearlyFull`. Both were seen to fail without the fix. On a real pod of 38 nodes, a first load, a replacement, a sync, an append, shards, a save and the lake's cache were each run once with a node paused, down and draining, and all gave the right counts of rows.

**Cost.** None.
