# A task that was too large for a small node was retried on small nodes only

**How it showed.** On 18 small nodes and two large ones, one task ran out of heap on 16 small nodes in turn, and its job failed. No large node was tried.

**Cause.** A lack of memory counted as any other fault of a node. Retries went round the nodes by id, and a chunk was only ever mapped by its holders.

**Fix.** A task now reports that it ran out of heap, and `MemoryRetries` sends its input to a node with the largest heap, which fetches the chunk or the partition.
If it runs out there too, it reserves such a node, so that no other task of its stage runs beside it. After two such tries the job goes to another pod if one has a larger node.
Otherwise it fails, and says what to change. A broadcast that is too large for a small executor takes the same path. An input that has lost two executors without a word is tried on the largest nodes first.

**Tests.** `MemoryTest`, which also runs the simulation's seeds with inputs that need a large node.

**Cost.** A reserved node runs one task of that stage at a time. Other jobs' tasks still share its heap. A task that may have written rows to a sink is still not run again, here as after any fault.

**Holes in the first fix.** An input kept its reserved node while it waited for one that another input had reserved. Where several nodes have the largest heap, as in any pod of equal nodes, two inputs could so wait for each other, and the job never ended.
An input now gives up its reservation before it waits (`MemoryTest.inputsThatHaveReservedANodeEachDoNotWaitForOneAnother`).

The memory of a Python worker or a script is outside the heap, and a lack of it looks like any failure of the job's code. So the last of such a task's three tries is now on a larger node, whatever the error says
(`MemoryTest.theLastTryOfATaskWhoseOwnCodeFailsIsOnALargeNode`). That node may have to fetch the input. Such a task reserves no node, and its job does not move to another pod.

**Two holes were closed later.** The wait of 30 s for a larger node began at the shortage, so a large node whose executor restarted after that was not awaited, and the job failed on a small one. It now begins when the node is found away
(`MemoryTest.largeNodesThatRestartLongAfterTheShortageAreAwaitedToo`). And another job's crashes on the large node were taken for the input's own lack of memory (`CrashTest.crashesOnItsOnlyLargeNodeAreNotTakenForAStagesLackOfMemory`).
