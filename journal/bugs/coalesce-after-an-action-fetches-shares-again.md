# A program that coalesced a shuffle after an action had read it fetched its rows more than once

**How it showed.** A second action coalesces a shuffle that the first has already placed. Its tasks pulled the rows twice or more, where the computed load allows for once: on eight nodes 4.7 MB were sent for a computed 3.1. The answer was right.

**Cause.** This is what was left of [an earlier bug](coalesce-sends-the-shuffle-again.md). Destinations are chosen from the readers that are known when a stage starts. A later reader must fetch, and a share travels whole although its partitions belong to different tasks.

**Fix.** The driver puts a stage in between (`RegroupedStage`). Each owner reads its own partitions, and sends every one once, to the node whose task will read it. It is an ordinary shuffle, with its own checksums, recovery and line in the report, and later actions reuse it. Partitions keep their numbers, rows and order, so no output changes. If the stage fails, the reader fetches whole shares as before.

It is used where whole shares would bring over a quarter more than the partitions that are needed, and more than the stage's own fixed costs. So `coalesce(1)` goes without it.

**Rejected.** Running all the tasks on one node would give it the whole shuffle. Serving single partitions out of a share needs checksums by partition, and another protocol. Never merging a program's shares would raise the load of every program.

**Test.** `SharesTest.aShuffleThatAnActionHasPlacedIsSentOnlyOnceMoreForACoalesce`.

**Cost.** The rows are decoded and encoded once more, and the regrouped copy stays on the disks for as long as the shuffle does.
