# The retry of a `--detach` that had not exited with 0 repeated its programs

**How it showed.** `run --detach` was killed just after it had submitted its night, which then completed. The same command appended the rows again. Exit status 3 at that moment had the same effect.

**Found by.** A review of the code.

**Cause.** A detached night counted as reported from its submission on.

**Fix.** It counts so only once its client has noted that it is about to exit with 0, as for a night that is waited for.

**Test.** `ResubmissionTest.aDetachedNightIsRetriedIfItsClientNeverReportedTheSubmission`.

**Cost.** One more write to ZooKeeper for a detached night that has programs.
