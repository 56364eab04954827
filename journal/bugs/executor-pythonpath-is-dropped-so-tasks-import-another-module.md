# `spark.executorEnv.PYTHONPATH` was dropped

**Found by:** testing of the clients and connectors.

**How it showed.** A function did not find a module in that folder, and used its default.

**Cause.** `Unpacker` replaced the variable with the folder of the job's own files.

**Fix.** The job's value now follows that folder.

**Test.** `SparkSubmitTest.aScriptsVariablesReachItsJvmItsCommandsAndItsFunctionsAsInSpark`.

**Cost.** None.
