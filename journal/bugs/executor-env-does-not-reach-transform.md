# `spark.executorEnv` reached only Python's functions

**Found by:** testing of the clients and connectors.

**How it showed.** A `TRANSFORM` command and a Java method did not see `spark.executorEnv.RATE`, and the command fell back to its default.

**Cause.** Nothing in Carpool applied the setting. PySpark itself copies it into each function.

**Fix.** A `TRANSFORM` command gets the variables as it starts. An executor that runs a job's JVM code or libraries takes them into its own environment, and jobs share such executors only if their variables are equal.

**Limit.** A resident executor keeps its own environment. It runs only Spark's code, where Hadoop's `${env.NAME}` could still look for such a variable.

**Test.** `SparkSubmitTest.aScriptsVariablesReachItsJvmItsCommandsAndItsFunctionsAsInSpark`.

**Cost.** Jobs with the same libraries and other variables no longer share executors.
