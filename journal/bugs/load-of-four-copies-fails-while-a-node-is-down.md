# A load with `--coding` failed while no pod had that many nodes up

**How it showed.** `load --coding 4` exited with 1 while one node of a pod of four was down, or while one rack of three was down in pods of five.

**Found by.** An audit of the promises under faults.

**Cause.** A table was laid out only over the nodes that were up.

**Fix.** If no pod has a node up for each copy, a pod that has at least half of its nodes up, and two or more, lays the table out over all of its nodes. Those that are down are listed as holders, and fetch their copies when they are back, as a mirrored partner does.
Each chunk is still synced in two failure domains before the commit.

**Test.** `PodChoiceTest.ifNoPodHasANodeUpForEachCopyThoseThatAreDownKeepTheirPlaces`.

**Cost.** Until the nodes are back, the new rows have fewer copies than were asked for. The load's summary says how many nodes will catch up.
