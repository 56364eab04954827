# A script's JVM did not have its variables

**Found by:** testing of the clients and connectors.

**How it showed.** `${env:DAY}` in a script's SQL stayed as text, so its filter found no rows.

**Cause.** A script's JVM is started in advance, and only its Python got the variables.

**Fix.** `OwnVariables` adds them to the JVM's environment while the script runs, and takes them away for the next script.

**Rejected.** A new JVM for each script with variables would cost nearly every client-mode job its warm process.

**Test.** `SparkSubmitTest.aScriptsVariablesReachItsJvmItsCommandsAndItsFunctionsAsInSpark`.

**Cost.** None.
