# `spark-sql` printed rows twice after a fault

**Found by:** testing of the promises under faults.

**How it showed.** A script's process was killed after its first query. The command printed 13 rows for 8, and exited with 0.

**Cause.** `ConsoleRelay` showed each new try's standard output from its first byte.

**Fix.** It keeps the length and a checksum of what it has shown. A later try's output is shown from there on, once its start is known to be the same. The check that decides is at the end: the job's stored output must begin with the bytes that were shown, or the command fails and says where the whole output is.
A sibling is fixed too: a retry showed the console of the attempt that had failed, until its own try had printed.

**Test.** `ConsoleRelayTest.aLaterTryShowsOnlyWhatTheFirstHasNot` and `aLaterTryThatPrintsSomethingElseFailsTheCommand`.

**Cost.** The command now always downloads what a complete job has printed. A restartable program that prints the time on its standard output, and is started again, ends its command with 1 although its job is complete. The pool cannot tell such lines from rows.
