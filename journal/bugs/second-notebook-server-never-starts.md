# A second `carpool connect` waited for ever

**How it showed.** `ChaosWithProgramsTest` found a notebook that never got its address, after an earlier server had ended. No release had this bug.

**Cause.** The fix for [retried nights](rerun-of-a-night-repeats-finished-appends.md) kept the complete job `connect`, as it keeps any program whose client has not reported success.

**Fix.** A server's record has no origin, so it is never taken for a retry.

**Test.** `ResubmissionTest.aNotebooksServerThatHasEndedIsStartedAgain`, and the notebook in `ChaosWithProgramsTest`.

**Cost.** None.
