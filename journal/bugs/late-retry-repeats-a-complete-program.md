# Monday's retry ran a complete program again once Tuesday had run

**Found by** testing of the operator's tools.

**How it showed.** A program that is not restartable sent invoices with `open()`. It completed under the run ids `monday` and `tuesday`. The unchanged retry of `monday` sent its invoices again, and exited with 0.

**Cause.** The journal remembered only the runs that had a recorded write.

**Fix.** It also remembers a job's last 1,000 complete runs without one. Such a run is repeated after a later one only with `--restartable` or `--forget-writes`.

**Test.** `RunIdTest.aRetryOfAnOlderRunRepeatsUnseenWritesOnlyIfTheProgramIsRestartable`. It was seen to fail without the fix.

**Cost.** A program that only reads needs `--restartable` for such a late retry.
