# The retry of a night of 0.5.0 ran a complete restartable program again

**Found by** the testing of the operator's tools and the store.

**How it showed.** After the upgrade to 0.6.0, a query wrote the same rows to other files. The retry took that for a changed input, and the program after it appended its row again.

**Cause.** `RunIdentity.GENERATION` had to be raised by hand, beside `PlanRevisions`, and was forgotten.

**Fix.** The generation is now the sum of the plans' revisions. It also counts for a program that looks changed, and for one that was already waiting to be kept when the pool was upgraded.

**Tests.** `EarlierReleasesJobsTest.norIsARestartableProgramOfTheLastTwoReleases` and `RetryHistoriesTest`. `tools/upgrade-check` retries a failed night of the earlier release.

**Cost.** A night that straddles an upgrade may need `--done` once.
