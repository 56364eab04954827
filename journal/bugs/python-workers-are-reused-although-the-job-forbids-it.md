# Python's workers were reused although the job forbade it

**Found by:** testing of the clients and connectors.

**How it showed.** With `spark.python.worker.reuse=false`, a module's set of seen rows passed from task to task, and a count was 60 and then 0, for 120.

**Cause.** The setting counted as tuning a cluster.

**Fix.** It applies to programs, and so reaches Spark's own code in their tasks.

**Test.** `SparkSubmitTest.aScriptsVariablesReachItsJvmItsCommandsAndItsFunctionsAsInSpark`.

**Cost.** A job that sets it forks a worker for each input, as on Spark.
