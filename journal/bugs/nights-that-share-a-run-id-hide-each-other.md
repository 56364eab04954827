# `cancel --night RUN_ID` and `get --night RUN_ID` saw only the last night of that id

**Found by** testing of the operator's tools.

**How it showed.** Two nights with different jobs had one run id. `get` refused the first night's complete output. `cancel` exited with 0, while the first night's program went on and wrote.

**Cause.** `Lookup` took the latest night with that id.

**Fix.** `cancel` takes all the nights of a run id, and `get` the latest of them that has the job.

**Test.** `NightFileTest.getAndCancelFindEachNightOfARunId` has the steps of the script that showed the bug. It was seen to fail without the fix.

**Cost.** None.
