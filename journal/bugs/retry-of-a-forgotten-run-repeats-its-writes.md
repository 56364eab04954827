# A retry of a program's run that was older than its last 1,000 repeated its writes

**Found by** reading the limits that earlier fixes had recorded.

**How it showed.** It was not seen on a pool. An hourly program has 1,000 runs in six weeks, and a retry of an older id then passed for new work.

**Cause.** The log of a program's runs dropped its oldest without a trace.

**Fix.** The same transaction files the program's name under each dropped run's id (`ForgottenRuns`). A retry of that id is refused until it has `--forget-writes`.

**Test.** `RunIdTest.aRetryOfARunThatHasLeftTheLogIsRefused`. It was seen to fail without the fix.

**Cost.** ZooKeeper keeps one more small document for each such run id, for good. The runs that 0.4.0 has already dropped stay unknown.
