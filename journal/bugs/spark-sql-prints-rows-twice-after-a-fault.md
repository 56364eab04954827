# `spark-sql` printed rows twice after a fault

**Found by:** testing of the promises under faults.

**How it showed.** A script's process was killed after its first query. The command printed 13 rows for 8, and exited with 0.

**Cause.** `ConsoleRelay` showed each new try's standard output from its first byte.

**Fix.** The standard output of a script or a restartable program is shown only at the end, since the pool may start those again.
For any other job it keeps the length and a checksum of what it has shown. A later try's output is shown from there on, once its start is known to be the same. The check that decides is at the end: the job's stored output must begin with the bytes that were shown, or the command fails and says where the whole output is.
A sibling is fixed too: a retry showed the console of the attempt that had failed, until its own try had printed.

**An attempt that failed.** The first fix showed every job's output as it came, and relied on that check alone. Testing of the fixes found that a script which logs `now()` then [failed its command after its INSERT](spark-sql-exits-1-after-its-insert-if-a-restart-logs-another-time.md).

**Test.** `ConsoleRelayTest.aLaterTryShowsOnlyWhatTheFirstHasNot` and `aLaterTryThatPrintsSomethingElseFailsTheCommand`.

**Cost.** Such a job's standard output is no longer live, and a failed one shows only its last 32 kB. The command always downloads what a complete job has printed.
