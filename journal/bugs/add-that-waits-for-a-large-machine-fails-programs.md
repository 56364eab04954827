# An `add` that waited for a large machine failed the programs of a healthy pod

**How it showed.** In a pool of two pods, `add` waited for a machine with more cores than its pod had. Ten seconds later that pod's jobs moved to the other, and a program failed between its two writes.

**Found by.** A tester of the operator's tools.

**Cause.** `PodHealth` calls a pod broken when under half of its cores are up, and it counted those of nodes that had never joined. The leader then moved even the programs that cannot be started again.

**Fix.** Awaited nodes do not count. A program that has begun and is not restartable stays in a broken pod for as long as that has a driver, since a move could only fail it.

**Tests.** `PodHealthTest.nodesThatHaveNeverJoinedDoNotBreakAPod` and `aProgramThatMayNotStartAgainStaysWhileItsPodHasADriver`.

**Cost.** Such a program goes on with the cores that are left. If it needs chunks that none of them has, it fails only when that wait runs out.
