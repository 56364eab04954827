# A daemon ended at its start if the Spark module's jar was missing

**Found by** the project's own tests. No release had this bug.

**How it showed.** `DaemonTest.aDaemonJoinsAndLogsAndASecondIsRefused` starts a daemon in an installation that has no Spark jars. The daemon never joined its pool.

**Cause.** Since drivers start with the Java agent, making a driver's command line reads `lib/spark`. The daemon made that command line at its own start, so the error ended it, along with its store and its keeper.

**Fix.** `Supervision` makes the command line when it starts a driver, as it does for an executor. If that fails, the node logs the cause and leaves its pod to another node.

**Test.** That case of `DaemonTest`, unchanged. It failed without the fix.

**Cost.** None.
