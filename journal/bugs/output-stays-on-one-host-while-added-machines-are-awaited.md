# A job completed with both copies on one machine while added machines were awaited

**How it showed.** A pod lay on one of three machines, and two more had been added to it but not yet installed. After a restart its jobs kept both copies of their output on that one machine, and `get` failed when it was lost.

**Found by.** A tester of the operator's tools.

**Cause.** `Neighbours` counted the awaited machines among the pod's own, and so asked no other pod to keep copies. Since [an earlier fix](jobs-fail-while-add-waits-for-a-second-machine.md) the driver
left them out, saw one machine, and took any two nodes to be enough.

**Fix.** `Neighbours` neither counts nor chooses nodes that have never joined.

**Test.** `NeighboursTest.aHostWhoseNodeHasNeverJoinedNeitherCountsNorIsAsked`.

**Cost.** None.
