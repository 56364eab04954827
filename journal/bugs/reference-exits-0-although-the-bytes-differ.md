# `carpool reference` exited with 0 although its bytes were not the pool's

**Found by** testing of the plans that follow the rows.

**How it showed.** For a job with `uuid()`, and for one that really broke P1, the command printed nothing and succeeded.

**Cause.** Without `--plan`, only a program's files were compared with the manifest.

**Fix.** The files of every complete job are compared. If they differ they are delivered all the same, and the command names one and exits with 1. For a job that is not complete, it says that it compared nothing.

**Test.** `RecordedPlanTest.aReferenceThatDiffersFromThePoolsFilesIsDeliveredButFails`.
The test was seen to fail with the fix undone.

**Cost.** The files are read once more. A script that took the reference of a job that is not deterministic now sees it fail.
