# A jar's Python helper could not start under a pipe or a terminal

**Found by:** testing of the fixes to programs.

**How it showed.** A child that inherited the jar's input died as it started.

**Cause.** [An earlier fix](spark-submit-gives-a-jar-no-standard-input.md) made descriptor 0 a folder, which Python refuses.

**Fix.** It is `/proc/self/clear_refs`, opened for writing. No read of that succeeds. `/dev/null` opened for writing would not do, since `/dev/stdin` opens it anew.

**Test.** `SparkSubmitTest.aJarHasItsShellsVariablesAndFailsRatherThanFindItsInputEmpty`.

**Cost.** None.
