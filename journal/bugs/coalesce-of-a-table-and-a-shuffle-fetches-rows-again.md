# A coalesce of a shuffle and a table together fetched the shuffled rows again

**How it showed.** A job coalesces the `UNION ALL` of a `GROUP BY` and a plain table. On ten nodes its stage sent 2.7 times its computed load. The answer was right.

**Cause.** This is a part of [an earlier bug](coalesce-sends-the-shuffle-again.md) that its fix left. A task that read any chunk ran on a holder of its largest chunk, and its partitions were dealt without regard to that.

**Fix.** Such a task's partitions are dealt to the node that holds most of its chunks (`Destinations.besideChunks`), and the task runs on the node that has most of all that it reads. The chunks that it still fetches [are now in the report](report-leaves-out-fetched-chunks.md). Where an earlier action of a program has placed the partitions, one more copy of them cannot be avoided, and is part of the computed load.

**Rejected.** Always running the task at its partitions' owner keeps the ratio, but only by fetching a large chunk to meet a small partition and calling that load.

**Test.** `SharesTest.partitionsThatAreCoalescedWithATableGoToAHolderOfItsChunks`, and `DestinationsTest`.

**Cost.** Such a shuffle is never gathered on one node, so a tiny one pays the full fixed costs. Its shares depend on where the chunks are, so a rerun after they have moved may map again.
