# An idle notebook's stages were never evicted

**How it showed.** A notebook ran a query with a large shuffle, and stayed connected. The shuffle's files stayed on the disks and counted as in use, so a load or a repair could fail for lack of room.

**Found by.** A reviewer, by reading the code.

**Cause.** `Actions` keeps the 32 latest stages for later queries. It lets go of any other only once that is garbage, and an idle server collects none.

**Fix.** Once no query has run for five seconds, the server forgets those stages and collects its garbage. The nodes then delete their files. A cached frame still holds its stages until it is unpersisted.

**Test.** `UnusedStagesTest.anIdleNotebookHoldsNoStages`.

**Options that we rejected.** Letting nodes evict a stage that the server still holds could lose rows that cannot be made again, and that ends every session.

**Limits.** A server whose queries follow each other without such a pause holds its latest stages, as a running program does.

**Cost.** A query after a pause maps again what an earlier one had shuffled, as in stock Spark.
