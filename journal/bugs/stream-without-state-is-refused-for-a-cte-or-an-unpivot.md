# A stream without state was refused for a CTE or an unpivot

**Found by:** testing of cases after public reports of other engines.

**How it showed.** `WITH`, `UNPIVOT` and a lateral join were refused as steps that keep state.

**Cause.** The list of steps without state lacked those that the optimiser removes or rewrites.

**Fix.** The list has them now, and also samples, SQL's pipe syntax, `TRANSFORM` and rebalancing.

**Rejected.** The physical plan would decide without a list, but Spark makes it only after the checkpoint.

**Test.** `StreamChecksTest.onlyStreamsThatEndKeepNoStateAndCanFindTheirCheckpointStart`.

**Cost.** None.
