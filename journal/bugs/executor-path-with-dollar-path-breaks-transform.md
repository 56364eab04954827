# `$PATH` in `spark.executorEnv.PATH` broke every `TRANSFORM`

**Found by:** testing of the fixes to programs and saves.

**How it showed.** With `/opt/tools/bin:$PATH`, the command `cat` was not found.

**Cause.** [An earlier fix](executor-env-does-not-reach-transform.md) passed each value as it was, whereas YARN expands it.

**Fix.** `$NAME`, `${NAME}` and `{{NAME}}` are replaced if the node has that variable.

**Test.** `SparkSubmitTest.aScriptsVariablesReachItsJvmItsCommandsAndItsFunctionsAsInSpark`.

**Cost.** None. Python's functions still get the value as it was written.
